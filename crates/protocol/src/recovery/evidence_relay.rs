//! Passes a starter's request to a witness that it does not reach, and the signed response back.
//!
//! The signature covers the chain, both validators, the nonce and the whole response, so a relay can only omit it.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

use crate::{
    keys::Verifier,
    message::{EvidenceRequest, Message, SignedEvidence},
    overlay::{context::Context, outbox::Outbox},
};

/// The prices of passing a request on, which may take a handshake, and of signing or verifying a response.
pub const RELAYED_REQUEST_US: u64 = 1000;
pub const EVIDENCE_SIGNATURE_US: u64 = 50;

struct RelayedRequest {
    /// `None` once the response was passed on.
    nonce: Option<u64>,
    sent_at_us: u64,
}

/// A response is awaited for this many times `connect_us`.
const RESPONSE_TIMEOUT_COUNT: u64 = 10;

#[derive(Default)]
pub struct EvidenceRelay {
    /// By requester and witness. The work budget bounds their number.
    requests: BTreeMap<(ValidatorIndex, ValidatorIndex), RelayedRequest>,
}

impl EvidenceRelay {
    /// The witness charges this validator, so it gets at most one request of each requester in `connect_us`.
    pub fn relay_request(&mut self, request: EvidenceRequest, context: &Context, outbox: &mut Outbox) {
        let (now_us, connect_us) = (context.now.monotonic_us, context.timeouts.connect_us);
        self.requests.retain(|_, earlier| now_us < earlier.sent_at_us + RESPONSE_TIMEOUT_COUNT * connect_us);
        let key = (request.requester, request.witness);
        if self.requests.get(&key).is_none_or(|earlier| now_us >= earlier.sent_at_us + connect_us) {
            self.requests.insert(key, RelayedRequest { nonce: Some(request.nonce), sent_at_us: now_us });
            outbox.send([request.witness], Message::EvidenceRequest(request));
        }
    }

    /// Takes `evidence` from its witness.
    pub fn relay_response(&mut self, evidence: SignedEvidence, verifier: &Verifier, outbox: &mut Outbox) {
        if let Some(request) = self.requests.get_mut(&(evidence.requester, evidence.witness))
            && request.nonce.take_if(|nonce| *nonce == evidence.response.nonce).is_some()
        {
            match verifier.verify_signed_evidence(&evidence) {
                true => outbox.send([evidence.requester], Message::SignedEvidence(evidence)),
                false => outbox.blame_signer(evidence.witness),
            }
        }
    }
}
