//! One module per target. `fuzz/run` takes the names of the targets from the files.

mod application;
mod batch;
mod ceremony;
mod config;
mod control;
mod datagram;
mod follower;
mod handover;
mod log;
mod message;
mod proof;
mod results;
mod state_sync;
mod transport;
mod validator;

pub trait Target: Send + Sync {
    /// Returns valid inputs, made by the product's own encoders.
    fn create_seeds(&self) -> Vec<Vec<u8>>;

    /// Returns whether the product accepted `input`. Panics if the product misbehaves.
    fn run_input(&self, input: &[u8]) -> bool;
}

type Constructor = fn() -> Box<dyn Target>;

pub const TARGETS: [(&str, Constructor); 15] = [
    ("application", || Box::new(application::ApplicationTarget::new())),
    ("batch", || Box::new(batch::BatchTarget)),
    ("ceremony", || Box::new(ceremony::CeremonyTarget::new())),
    ("config", || Box::new(config::ConfigTarget::new())),
    ("control", || Box::new(control::ControlTarget)),
    ("datagram", || Box::new(datagram::DatagramTarget)),
    ("handover", || Box::new(handover::HandoverTarget::new())),
    ("follower", || Box::new(follower::FollowerTarget::new())),
    ("log", || Box::new(log::LogTarget)),
    ("message", || Box::new(message::MessageTarget)),
    ("proof", || Box::new(proof::ProofTarget::new())),
    ("results", || Box::new(results::ResultsTarget)),
    ("state_sync", || Box::new(state_sync::StateSyncTarget::new())),
    ("transport", || Box::new(transport::TransportTarget::new())),
    ("validator", || Box::new(validator::ValidatorTarget)),
];
