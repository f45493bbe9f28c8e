//! What every role in a survey reads, and how it sends.

use tiercert_consensus::Verified;
use tiercert_types::{Certificate, ValidatorIndex, View};

use crate::{
    chain::Chain,
    keys::Verifier,
    message::{Message, SurveyStep},
    overlay::{context::Context, outbox::Outbox},
};

#[derive(Clone, Copy)]
pub struct Environment<'a> {
    pub context: &'a Context,
    pub chain: &'a Chain,
    pub verifier: &'a Verifier,
    /// The measured timeout for a round trip within the shard. Every other timeout of a survey grows with it.
    pub timeout_us: u64,
}

/// The highest proof, preliminary certificate and saved certificate.
pub fn list_latest_certificates(chain: &Chain) -> Vec<Verified<Certificate>> {
    let highest_proof = chain.get_tree().iter_proofs().max_by_key(|proof| proof.statement.get_view());
    let certificates = [
        highest_proof.cloned(),
        chain.iter_preliminary().next_back(),
        chain.get_saved_certificate().cloned(),
    ];
    certificates.into_iter().flatten().collect()
}

impl Environment<'_> {
    pub fn get_highest_view(&self) -> View {
        self.chain.get_tree().get_highest_view()
    }

    /// An answer counts only once its view is proved, so the latest certificates travel with it.
    pub fn send_step(
        &self,
        recipients: impl IntoIterator<Item = ValidatorIndex>,
        step: SurveyStep,
        outbox: &mut Outbox,
    ) {
        let certificates = match step {
            SurveyStep::Answers { .. } | SurveyStep::Result { .. } => list_latest_certificates(self.chain),
            _ => Vec::new(),
        };
        outbox.send(recipients, Message::Survey { step, certificates });
    }
}
