//! What the hosts of a run exchange: their settings, the secret, timestamps, barriers and histories.

mod barrier;
mod clock;
mod control;
mod handshake;
mod wire;

pub(crate) use barrier::Coordinator;
pub(crate) use clock::{Clock, Sample};
pub(crate) use control::{Channel, ControlPort};
pub(crate) use handshake::join_hosts;
