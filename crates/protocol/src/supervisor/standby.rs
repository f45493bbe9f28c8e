//! What a node with keys does for its peers while it follows the chain, and runs no instance.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_types::{Epoch, EpochStart, PeerId};

use super::{EarlyMessages, Envelope, history::HistoryServer};
use crate::{identity::EpochSource, interface::Output, time::Time};

/// Serves the history of ended epochs, and holds the first messages of an epoch that this node joins.
pub struct Standby {
    epoch: Epoch,
    history: HistoryServer,
    /// With their envelopes.
    early_messages: EarlyMessages,
}

impl Standby {
    /// Starts in epoch 0.
    pub fn new(epochs: Arc<dyn EpochSource>) -> Self {
        Self {
            epoch: Epoch::ZERO,
            history: HistoryServer::new(epochs),
            early_messages: EarlyMessages::default(),
        }
    }

    /// `start` need not be stored yet.
    pub fn enter_epoch(&mut self, start: &EpochStart, is_member: bool) {
        self.epoch = start.info.epoch;
        self.history.record_entry(start);
        if !is_member {
            self.early_messages = EarlyMessages::default();
        }
    }

    pub fn handle_message(&mut self, sender: PeerId, bytes: &Bytes, now: Time) {
        match Envelope::decode(bytes) {
            Some(envelope) if envelope.epoch < self.epoch => {
                self.history.handle_message(sender, envelope, now.monotonic_us)
            }
            Some(envelope) if envelope.epoch <= self.epoch + 1 => self.early_messages.insert(sender, bytes),
            _ => {}
        }
    }

    /// As [`Input::FinalBlockSent`](crate::Input::FinalBlockSent).
    pub fn record_sent_block(&mut self, recipient: PeerId, byte_count: usize, now: Time) {
        self.history.record_sent_block(recipient, byte_count, now.monotonic_us);
    }

    /// Yields only [`Output::Send`] and [`Output::SendFinalBlocks`].
    pub fn take_output(&mut self) -> Option<Output<PeerId>> {
        self.history.take_output()
    }

    /// Returns the messages to pass to a new [`Supervisor`](super::Supervisor), in order of arrival.
    pub fn into_early_messages(self) -> Vec<(PeerId, Bytes)> {
        self.early_messages.messages
    }
}
