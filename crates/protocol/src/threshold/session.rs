//! What the combining strategies have in common.

use std::sync::Arc;

use tiercert_consensus::{BlockId, Verified};
use tiercert_crypto::Share;
use tiercert_types::{Certificate, ValidatorIndex};

use crate::{
    job::{Outcome, Task},
    keys::Verifier,
    message::{FullProof, VerifiedMessage},
    overlay::{context::Context, outbox::Outbox, roles::Roles},
};

/// The state of a block that lacks its full certificate.
#[derive(Clone, Copy)]
pub struct BlockStatus<'a> {
    /// P3: no merge starts without this certificate.
    pub preliminary: Option<&'a Verified<Certificate>>,
    /// Whether every lower height is full.
    pub is_oldest: bool,
    /// Whether work may be repeated. Before the preliminary certificate exists, it is the votes that are late.
    pub allows_retry: bool,
}

pub trait Strategy: Send {
    fn open_session(&self, block_id: BlockId, roles: Arc<Roles>) -> Box<dyn Session>;

    fn repeats_shares(&self) -> bool;

    /// Sends this validator's own `share`.
    fn send_share(
        &self,
        block_id: BlockId,
        share: &Share,
        attempt: u32,
        roles: &Roles,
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

    fn take_task(&mut self, status: BlockStatus<'_>, context: &Context, outbox: &mut Outbox) -> Option<Task>;

    fn handle_outcome(&mut self, outcome: Outcome, context: &Context, outbox: &mut Outbox);

    /// Returns the full certificate once it is complete.
    fn poll(
        &mut self,
        status: BlockStatus<'_>,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>>;

    /// The peers that hedged to this validator, and get the certificate from it.
    fn get_waiters(&self) -> Vec<ValidatorIndex>;
}
