//! Tests of the `tiercert` binary, on real processes. A test that starts validators holds a `ClusterSlot`.

mod api;
mod bench;
mod development;
mod devnet;
mod disk_faults;
mod emulation;
mod operations;
mod overload;
mod peer_identity;
mod recovery;
mod secrets;
mod setup;
mod support;
mod sweep;
