//! Emulates a wide-area network between the processes of one machine, below the kernel's TCP and UDP.
//!
//! All *nodes* share one network namespace and listen on [`LOCAL_ADDRESS`]. Node `i` reaches node `j` at
//! [`get_peer_address`]`(i, j)`, which is routed to a TUN device. A forwarder thread reads the packet, learns both
//! nodes from that address, applies the links of the [`Topology`], and delivers it from `get_peer_address(j, i)`.
//! Loopback traffic is untouched. See `journal/packet-emulation.md`.
//!
//! Call [`enter_namespace`] once, before the process starts a thread, and then [`Emulator::start`].

#![forbid(unsafe_code)]

mod address;
mod emulator;
mod forwarder;
mod links;
mod namespace;
mod netlink;

pub use address::{LOCAL_ADDRESS, MAX_NODE_COUNT, get_peer_address};
pub use emulator::Emulator;
pub use forwarder::Statistics;
pub use links::{DropCause, ExcessPolicy, Links, Path, Stage, Topology, Transit};
pub use namespace::enter_namespace;
