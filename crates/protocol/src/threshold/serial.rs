//! The `serial` baseline: one fixed combiner checks and merges all shares, one height at a time.

use std::collections::BTreeMap;

use tiercert_consensus::{BlockId, Verified};
use tiercert_crypto::Share;
use tiercert_types::{FullCertificate, ValidatorIndex};

use super::{
    repetition::WorkerLoad,
    session::{BlockStatus, Session, Strategy},
};
use crate::{
    job::{Outcome, Task},
    keys::Verifier,
    message::{FullProof, Message, VerifiedMessage},
    overlay::{context::Context, outbox::Outbox, routes::Route, transmission::Transmission},
};

pub struct Serial;

impl Strategy for Serial {
    fn open_session(&self, _: BlockId) -> Box<dyn Session> {
        Box::<SerialSession>::default()
    }

    fn send_share(
        &self,
        (block_id, share): (BlockId, &Share),
        transmission: &mut Transmission,
        status: BlockStatus<'_>,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if !transmission.is_started() {
            let combiner = transmission.poll((Route::Serial, status.view), false, context, outbox);
            outbox.send(
                combiner,
                Message::Share { block_id, share: share.clone(), attempt: 0, is_direct: false },
            );
        }
    }
}

#[derive(Default)]
struct SerialSession {
    shares: BTreeMap<ValidatorIndex, Share>,
    is_changed: bool,
    certificate: Option<FullCertificate>,
}

impl Session for SerialSession {
    fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: VerifiedMessage,
        _: &Context,
        _: &mut Outbox,
    ) {
        if let Message::Share { share, .. } = message {
            self.shares.insert(sender, share);
            self.is_changed = true;
        }
    }

    fn take_task(
        &mut self,
        status: BlockStatus<'_>,
        _: WorkerLoad,
        context: &Context,
        _: &mut Outbox,
    ) -> Option<(Task, bool)> {
        let (validator_count, threshold) = (context.config.validator_count, context.config.threshold);
        let is_ready = status.is_oldest && status.preliminary.is_some() && self.shares.len() >= threshold;
        (is_ready && std::mem::take(&mut self.is_changed)).then(|| {
            (
                Task::CombineSerially {
                    shares: self.shares.clone().into_iter().collect(),
                    validator_count,
                    threshold,
                },
                false,
            )
        })
    }

    fn handle_outcome(&mut self, outcome: Outcome, _: &Context, _: &mut Outbox) {
        if let Outcome::CombinedSerially { certificate, .. } = outcome {
            self.certificate = certificate;
        }
    }

    fn poll(
        &mut self,
        status: BlockStatus<'_>,
        verifier: &Verifier,
        _: &Context,
        _: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        verifier.verify_full(status.preliminary?, self.certificate.take()?)
    }
}
