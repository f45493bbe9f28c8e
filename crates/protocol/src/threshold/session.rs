//! What the combining strategies have in common.

use std::collections::BTreeMap;

use tiercert_consensus::{BlockId, Verified};
use tiercert_crypto::Share;
use tiercert_types::{Certificate, Height, ValidatorIndex, View};

use super::{history::MergeHistory, repetition::WorkerLoad};
use crate::{
    job::{Outcome, Task},
    keys::Verifier,
    message::{FullProof, VerifiedMessage},
    overlay::{context::Context, outbox::Outbox, transmission::Transmission},
};

/// The state of a block that lacks its full certificate.
#[derive(Clone, Copy)]
pub struct BlockStatus<'a> {
    /// P3: no merge starts without this certificate.
    pub preliminary: Option<&'a Verified<Certificate>>,
    /// The view whose roles carry its shares.
    pub view: View,
    /// Whether the block is valid or proven.
    pub is_known: bool,
    /// Whether every lower height is full.
    pub is_oldest: bool,
    /// Whether work may be repeated. Before the preliminary certificate exists, it is the votes that are late.
    pub allows_retry: bool,
    /// The mergers that sent no sum for the last block for which this validator asked them, with its height.
    pub unanswered_heights: &'a BTreeMap<ValidatorIndex, Height>,
    /// The coordinator that merged the latest heights in place of the regular ones. It gets each report at once.
    pub substitute_coordinator: Option<ValidatorIndex>,
    /// Whether a regular coordinator has requested a sum for the last block that this validator merged.
    pub is_regular_coordinator_active: bool,
}

pub trait Strategy: Send {
    fn open_session(&self, block_id: BlockId) -> Box<dyn Session>;

    /// Sends this validator's own `share` whenever `transmission` is due.
    fn send_share(
        &self,
        share: (BlockId, &Share),
        transmission: &mut Transmission,
        status: BlockStatus<'_>,
        context: &Context,
        outbox: &mut Outbox,
    );
}

/// All roles that this validator plays for one block.
pub trait Session: Send {
    /// `message` names this block, and has passed ingress.
    fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: VerifiedMessage,
        context: &Context,
        outbox: &mut Outbox,
    );

    /// Returns a task, and whether its work may already be done elsewhere.
    fn take_task(
        &mut self,
        status: BlockStatus<'_>,
        load: WorkerLoad,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<(Task, bool)>;

    fn handle_outcome(&mut self, outcome: Outcome, context: &Context, outbox: &mut Outbox);

    /// Records what the merges of this block have shown, when it needs no further shares.
    fn update_history(&self, _height: Height, _history: &mut MergeHistory, _context: &Context) {}

    /// Returns the full certificate once it is complete.
    fn poll(
        &mut self,
        status: BlockStatus<'_>,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>>;
}
