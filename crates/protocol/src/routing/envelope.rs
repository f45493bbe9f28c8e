//! Signs the copies that pass through relays, and accepts each one once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tiercert_types::{Hash, ValidatorIndex};

use super::{ROUTE_INTERVAL_COUNT, get_query_interval_us};
use crate::{
    keys::{Signer, Verifier},
    message::RoutedMessage,
    nonce::NonceKey,
    overlay::context::Context,
};

/// A nonce takes up to one query interval for each hop of a route. This allows for 16 hops.
const NONCE_INTERVAL_COUNT: u64 = 16 + ROUTE_INTERVAL_COUNT;
/// A message is dropped if this many later ones of its origin have overtaken it.
const REPLAY_WINDOW_SIZE: usize = 256;

pub struct Envelopes {
    /// Issues the nonces that routed messages to this process must carry.
    key: NonceKey,
    sent_count: u64,
    /// By origin, the highest pairs of a nonce's issue time and a sequence number that were accepted.
    accepted: BTreeMap<ValidatorIndex, BTreeSet<(u64, u64)>>,
}

/// Returns the unsigned message that carries `payload` to `destination`.
pub fn build_envelope(
    (destination, nonce): (ValidatorIndex, Hash),
    sequence: u64,
    (payload, is_bulk): (&Bytes, bool),
    context: &Context,
) -> RoutedMessage {
    let (origin, payload, signature) = (context.config.index, payload.clone(), Default::default());
    RoutedMessage { origin, destination, nonce, sequence, is_bulk, payload, signature, hop_count: 0 }
}

impl Envelopes {
    pub fn new(seed: u64) -> Self {
        let key = NonceKey(Hash::compute(&[b"tiercert/routing-key", &seed.to_be_bytes()]).0);
        Self { key, sent_count: 0, accepted: BTreeMap::new() }
    }

    pub fn issue_nonce(&self, context: &Context) -> Hash {
        self.key.issue_nonce(context.now.monotonic_us)
    }

    /// `destination` comes with a nonce that it has issued.
    pub fn seal_payload(
        &mut self,
        destination: (ValidatorIndex, Hash),
        payload: (&Bytes, bool),
        signer: &Signer,
        context: &Context,
    ) -> RoutedMessage {
        self.sent_count += 1;
        let mut message = build_envelope(destination, self.sent_count, payload, context);
        signer.sign_routed_message(&mut message);
        message
    }

    /// Returns whether `message`, which is for this validator, is for this process, authentic and new.
    pub fn accept_message(
        &mut self,
        message: &RoutedMessage,
        verifier: &Verifier,
        context: &Context,
    ) -> bool {
        let Some(issued_at_us) = self.key.get_issue_time_us(&message.nonce) else { return false };
        let (accepted, id) =
            (self.accepted.entry(message.origin).or_default(), (issued_at_us, message.sequence));
        let is_new = context.now.monotonic_us
            < issued_at_us + NONCE_INTERVAL_COUNT * get_query_interval_us(context)
            && !accepted.contains(&id)
            && (accepted.len() < REPLAY_WINDOW_SIZE || accepted.first() < Some(&id));
        if !is_new || !verifier.verify_routed_message(message) {
            return false;
        }
        accepted.insert(id);
        if accepted.len() > REPLAY_WINDOW_SIZE {
            accepted.pop_first();
        }
        true
    }
}
