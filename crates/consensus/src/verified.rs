//! The type of values whose signatures have been verified.

use std::{io, ops::Deref};

use borsh::BorshSerialize;

pub trait Verify<T> {
    fn verify(&self, value: &T) -> bool;
}

/// A value that a [`Verify`] implementation accepted. It can be encoded, but never decoded or changed.
///
/// ```compile_fail
/// # use tiercert_consensus::Verified;
/// let _ = borsh::from_slice::<Verified<tiercert_types::Certificate>>(&[]);
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    pub fn new(value: T, verifier: &impl Verify<T>) -> Option<Self> {
        verifier.verify(&value).then_some(Self(value))
    }

    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: BorshSerialize> BorshSerialize for Verified<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.serialize(writer)
    }
}
