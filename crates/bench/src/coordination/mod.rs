//! What the hosts of a run exchange: their settings, the secret, timestamps, barriers and histories.

mod barrier;
mod clock;
mod control;
mod distribution;
mod handshake;
mod wire;

pub(crate) use barrier::Coordinator;
pub(crate) use clock::{Clock, Sample};
pub(crate) use control::{Channel, ControlPort};
pub use distribution::Distribution;
pub(crate) use handshake::join_hosts;
