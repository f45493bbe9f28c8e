//! Tests of the `tiercert` binary, on real processes. A test that starts validators holds a `ClusterSlot`.

mod bench;
mod devnet;
mod recovery;
mod setup;
mod support;
mod sweep;
