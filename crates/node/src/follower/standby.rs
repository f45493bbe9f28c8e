//! Drives the peer network of a follower with keys: one that has left the validator set, or may join it.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_network::{Event, Priority};
use tiercert_protocol::{Output, Standby, Time};
use tiercert_types::{EpochStart, PeerId};

use crate::{completion::Completion, peer_service::PeerService};

pub struct StandbyDriver<'a> {
    pub service: &'a mut PeerService,
    standby: Standby,
}

impl<'a> StandbyDriver<'a> {
    /// `start` is that of the present epoch, unless that is epoch 0.
    pub fn new(service: &'a mut PeerService, start: Option<&Arc<EpochStart>>) -> Self {
        service.set_protocol_peers(Vec::new());
        let mut standby = Standby::new(service.epochs.clone());
        start.inspect(|start| standby.enter_epoch(start, false));
        Self { service, standby }
    }

    pub fn enter_epoch(&mut self, start: &EpochStart) {
        self.standby.enter_epoch(start, self.service.epochs.find_own_index(&start.info).is_some());
        self.service.enter_epoch(start.info.clone());
    }

    /// Cancel-safe. Without `driver` it never returns.
    pub async fn wait_for_event(driver: Option<&mut Self>) -> (&mut Self, Event) {
        let Some(driver) = driver else { return std::future::pending().await };
        let event = driver.service.network.next_event().await;
        (driver, event)
    }

    pub fn handle_event(&mut self, event: Event, now: Time) {
        let Some(Event::Message { from: sender, bytes }) = self.service.filter_event(event) else { return };
        self.standby.handle_message(sender, &bytes, now);
        while let Some(output) = self.standby.take_output() {
            match output {
                Output::Send { recipients, bytes, is_bulk } => {
                    self.service.enqueue_message(recipients, &bytes, is_bulk)
                }
                Output::SendFinalBlocks { recipient, epoch, from_height, block_count } => {
                    self.service.history.request_blocks(recipient, epoch, from_height, block_count)
                }
                output => unreachable!("a standby only serves history, but yields {output:?}"),
            }
        }
        self.service.network.flush();
    }

    pub fn handle_completion(&mut self, completion: Completion, now: Time) {
        match completion {
            Completion::FinalBlock { recipient, bytes, .. } => {
                self.standby.record_sent_block(recipient, bytes.len(), now);
                self.service.network.send(recipient, bytes, Priority::Stored);
            }
            Completion::Packet { recipient, bytes, priority } => {
                self.service.network.send(recipient, bytes, priority)
            }
            _ => {}
        }
    }

    pub fn into_early_messages(self) -> Vec<(PeerId, Bytes)> {
        self.standby.into_early_messages()
    }
}
