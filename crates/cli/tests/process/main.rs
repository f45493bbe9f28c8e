//! Tests of the `tiercert` binary, on real processes. A test that starts validators holds a `ClusterSlot`.

mod api;
mod application;
mod bench;
mod catch_up;
mod ceremony;
mod development;
mod devnet;
mod disk_faults;
mod drain;
mod emulation;
mod followers;
mod hosts;
mod keygen;
mod monitoring;
mod operations;
mod overload;
mod peer_identity;
mod probes;
mod readiness;
mod recovery;
mod restores;
mod secrets;
mod settings;
mod setup;
mod support;
mod sweep;
