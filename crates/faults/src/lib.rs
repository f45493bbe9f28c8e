//! Injected faults. They wrap a validator from outside, by changing, dropping and adding to what it sends.
//!
//! A node creates a [`FaultInjector`] only on a development network.

#![forbid(unsafe_code)]

mod equivocation;
mod forgery;

use std::{collections::VecDeque, sync::Arc};

use tiercert_protocol::{ChainIdentity, LaneMessage, Message, NodeIdentity, Output, Validator};
use tiercert_types::{EpochInfo, ValidatorIndex, development::Faults};

use crate::{equivocation::Equivocator, forgery::Forger};

pub struct FaultInjector {
    index: ValidatorIndex,
    faults: Faults,
    forger: Forger,
    equivocator: Equivocator,
    /// Messages to send before the validator's next output.
    pending: VecDeque<(Vec<ValidatorIndex>, Message)>,
}

/// Whether a validator that withholds drops `message`: it still votes and proposes, and serves in no role.
fn is_withheld(message: &Message, index: ValidatorIndex) -> bool {
    match message {
        Message::Stripes { proposal, .. } => proposal.header.get_proposer() != index,
        Message::Lane(LaneMessage::Stripes(_) | LaneMessage::Offer { .. })
        | Message::Votes(_)
        | Message::Certificate(_)
        | Message::ProposalSignature(_)
        | Message::Full(_)
        | Message::CheckedShares { .. }
        | Message::MergeRequest { .. }
        | Message::PartialSum { .. }
        | Message::Activity(_) => true,
        _ => false,
    }
}

impl FaultInjector {
    /// Starts without any fault. It serves the instance of one epoch.
    pub fn new(
        chain: ChainIdentity,
        info: Arc<EpochInfo>,
        NodeIdentity { index, scheme }: NodeIdentity,
        seed: u64,
    ) -> Self {
        Self {
            index,
            faults: Faults::default(),
            forger: Forger::new(scheme.clone(), info.members.len(), seed),
            equivocator: Equivocator::new(chain, info, index, scheme),
            pending: VecDeque::new(),
        }
    }

    pub fn set_faults(&mut self, faults: Faults) {
        self.faults = faults;
    }

    pub fn get_bad_share_count(&self) -> u64 {
        self.forger.bad_share_count
    }

    /// Sees the `bytes` of a message before the validator gets them.
    pub fn observe_message(&mut self, bytes: &[u8]) {
        if self.faults.equivocate
            && let Ok(Message::Stripes { proposal, .. }) = Message::decode(bytes)
        {
            self.pending.extend(self.equivocator.cast_all_votes(&proposal.header));
        }
    }

    /// Takes the place of [`Validator::take_output`].
    pub fn take_output(&mut self, validator: &mut Validator) -> Option<Output> {
        let Faults {
            forge_probability,
            stale_probability,
            equivocate,
            corrupt_combine,
            withhold,
            inflate_activity,
            ..
        } = self.faults;
        let changes_all = equivocate || withhold;
        let changes_control =
            changes_all || forge_probability + stale_probability > 0.0 || corrupt_combine || inflate_activity;
        // The hint of the validator's latest message, which stays with it even if its signature is forged.
        let mut hint = None;
        loop {
            while let Some((recipients, mut message)) = self.pending.pop_front() {
                if !(withhold && is_withheld(&message, self.index)) {
                    self.forger.apply(&self.faults, &mut message);
                    let (bytes, is_bulk) = (message.encode_with_hint(hint.as_ref()), message.is_bulk());
                    let is_loopback = recipients == [self.index];
                    return Some(if is_loopback {
                        Output::Loopback(bytes)
                    } else {
                        Output::Send { recipients, bytes, is_bulk }
                    });
                }
            }
            let (recipients, bytes) = match validator.take_output()? {
                Output::Send { recipients, bytes, is_bulk }
                    if changes_all || (changes_control && !is_bulk) =>
                {
                    (recipients, bytes)
                }
                Output::Loopback(bytes) if changes_control => (vec![self.index], bytes),
                output => return Some(output),
            };
            let message;
            (message, hint) = Message::decode_with_hint(&bytes).expect("the validator's own message decodes");
            if equivocate {
                self.pending.extend(self.equivocator.rewrite_message(recipients, message));
            } else {
                self.pending.push_back((recipients, message));
            }
        }
    }
}
