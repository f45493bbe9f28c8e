//! The dense key of the state that the network keeps for each peer.

use std::ops::{Index, IndexMut};

use slab::Slab;

/// It has a meaning only within one process. The slot of a removed peer is reused, so all of its state must be removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerSlot(pub usize);

macro_rules! implement_index {
    ($($table:ident),*) => {$(
        impl<T> Index<PeerSlot> for $table<T> {
            type Output = T;

            fn index(&self, slot: PeerSlot) -> &T {
                &self[slot.0]
            }
        }

        impl<T> IndexMut<PeerSlot> for $table<T> {
            fn index_mut(&mut self, slot: PeerSlot) -> &mut T {
                &mut self[slot.0]
            }
        }
    )*};
}

implement_index!(Slab, Vec);
