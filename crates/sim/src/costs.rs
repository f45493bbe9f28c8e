//! The CPU time of each operation, and a [`Scheme`] that adds it up.
//!
//! The values are those of 1,000 real validators on one machine with shares of 5 points (`journal/simulated-hosts.md`),
//! whatever the simulation's `share_width` is.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::{Rng, RngExt};
use tiercert_crypto::{Aggregation, CheckMethod, CheckedShare, Claim, Hint, Scheme, Share};
use tiercert_types::{
    Aggregate, Bitmap, ByteArray, Hash, Signature, Statement, TransportSignature, ValidatorIndex,
};

use crate::Counters;

/// A wake-up of the protocol thread, with its pass over the parts.
pub const WAKE_US: u64 = 75;
/// At each end.
pub const HANDSHAKE_US: u64 = 500;
pub const SYNC_US: u64 = 180;
/// The node's work for each block outside the protocol, mostly HTTP.
pub const DELIVERY_US: u64 = 1000;

const SIGN_VOTE_US: u64 = 170;
const SIGN_SHARE_US: u64 = 700;
const SIGN_DIGEST_US: u64 = 20;
const VERIFY_DIGEST_US: u64 = 60;
const PAIRING_US: u64 = 500;
const HINTED_PAIRING_US: u64 = 300;
const ADD_POINT_US: u64 = 20;
const BATCHED_SHARE_US: u64 = 220;
const SERIAL_SHARE_US: u64 = 4600;
const MERGE_SHARE_US: u64 = 90;

const INVENTED_HASH_PREFIX: &[u8] = b"invented";

/// Returns a hash that belongs to no block, and that [`MeteredScheme`] recognizes.
pub fn invent_block_hash(rng: &mut impl Rng) -> Hash {
    let mut hash: Hash = ByteArray(rng.random());
    hash.0[..INVENTED_HASH_PREFIX.len()].copy_from_slice(INVENTED_HASH_PREFIX);
    hash
}

pub fn get_send_us(byte_count: usize) -> u64 {
    35 + byte_count as u64 / 1000
}

/// Includes decoding and hashing.
pub fn get_receive_us(byte_count: usize) -> u64 {
    50 + byte_count as u64 / 300
}

/// Adds the work of each call on `scheme` to `meter`.
pub struct MeteredScheme {
    pub scheme: Arc<dyn Scheme>,
    pub meter: Arc<Mutex<Counters>>,
}

impl MeteredScheme {
    fn record_checks(&self, signature_checks: u64, cpu_us: u64) {
        *self.meter.lock() += Counters { signature_checks, ..Counters::from_cpu_us(cpu_us) };
    }

    fn record_waste(&self, statement: &Statement, checked_count: usize, invalid_count: usize) {
        let is_invented = matches!(statement, Statement::Prepare { block_hash, .. } | Statement::Commit { block_hash, .. }
            if block_hash.0.starts_with(INVENTED_HASH_PREFIX));
        let mut meter = self.meter.lock();
        meter.failed_checks += invalid_count as u64;
        meter.invented_checks += if is_invented { checked_count as u64 } else { 0 };
    }

    /// Returns `is_valid`.
    fn record_verdict(&self, is_valid: bool) -> bool {
        self.meter.lock().failed_checks += u64::from(!is_valid);
        is_valid
    }

    fn record_share_checks(&self, share_count: usize, share_us: u64, pairing_count: u64) {
        let cpu_us = share_count as u64 * share_us + pairing_count * PAIRING_US;
        *self.meter.lock() += Counters { share_checks: share_count as u64, ..Counters::from_cpu_us(cpu_us) };
    }
}

/// The pairings of a batch check, and of the binary search for its invalid items.
fn count_pairings(item_count: usize, invalid_count: usize) -> u64 {
    (1 + invalid_count * item_count.next_power_of_two().ilog2() as usize).min(item_count) as u64
}

impl Scheme for MeteredScheme {
    fn sign_vote(&self, statement: &Statement) -> Signature {
        self.record_checks(0, SIGN_VOTE_US);
        self.scheme.sign_vote(statement)
    }

    fn sign_share(&self, statement: &Statement) -> Share {
        self.record_checks(0, SIGN_SHARE_US);
        self.scheme.sign_share(statement)
    }

    fn sign_digest(&self, digest: &Hash) -> TransportSignature {
        self.record_checks(0, SIGN_DIGEST_US);
        self.scheme.sign_digest(digest)
    }

    fn verify_digest(&self, signer: ValidatorIndex, digest: &Hash, signature: &TransportSignature) -> bool {
        self.record_checks(1, VERIFY_DIGEST_US);
        self.record_verdict(self.scheme.verify_digest(signer, digest, signature))
    }

    fn verify(&self, claims: &[Claim<'_>]) -> bool {
        self.record_checks(claims.len() as u64, claims.len() as u64 * PAIRING_US);
        let is_valid = self.scheme.verify(claims);
        if let Some(Claim::Aggregate(statement, _) | Claim::Group(statement, _)) = claims.first() {
            self.record_waste(statement, 1, usize::from(!is_valid));
        }
        is_valid
    }

    fn verify_with_hint(&self, claim: Claim<'_>, hint: Option<&Hint>) -> bool {
        self.record_checks(1, if hint.is_some() { HINTED_PAIRING_US } else { PAIRING_US });
        self.record_verdict(self.scheme.verify_with_hint(claim, hint))
    }

    fn compute_hint(&self, claim: Claim<'_>) -> Option<Hint> {
        self.record_checks(0, 2 * PAIRING_US);
        self.scheme.compute_hint(claim)
    }

    fn aggregate(&self, statement: &Statement, parts: &[&Aggregate]) -> Aggregation {
        let aggregation = self.scheme.aggregate(statement, parts);
        let pairing_count = count_pairings(parts.len(), aggregation.invalid_parts.len());
        self.record_checks(pairing_count, pairing_count * PAIRING_US + parts.len() as u64 * ADD_POINT_US);
        self.record_waste(statement, parts.len(), aggregation.invalid_parts.len());
        aggregation
    }

    fn sign_answer(&self, digest: &Hash) -> Signature {
        self.record_checks(0, SIGN_VOTE_US);
        self.scheme.sign_answer(digest)
    }

    fn aggregate_answers(&self, digest: &Hash, parts: &[&Aggregate]) -> Aggregation {
        let aggregation = self.scheme.aggregate_answers(digest, parts);
        let pairing_count = count_pairings(parts.len(), aggregation.invalid_parts.len());
        self.record_checks(pairing_count, pairing_count * PAIRING_US + parts.len() as u64 * ADD_POINT_US);
        aggregation
    }

    fn add_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        self.record_checks(0, signatures.len() as u64 * ADD_POINT_US);
        self.scheme.add_signatures(signatures)
    }

    fn is_identity(&self, signature: &Signature) -> bool {
        self.scheme.is_identity(signature)
    }

    fn check_shares(
        &self,
        statement: &Statement,
        shares: &[(ValidatorIndex, Share)],
        method: CheckMethod,
    ) -> Vec<Option<CheckedShare>> {
        let checked = self.scheme.check_shares(statement, shares, method);
        let invalid_count = checked.iter().filter(|share| share.is_none()).count();
        self.record_waste(statement, shares.len(), invalid_count);
        if method == CheckMethod::Individual {
            self.record_share_checks(shares.len(), SERIAL_SHARE_US, 0);
        } else {
            self.record_share_checks(
                shares.len(),
                BATCHED_SHARE_US,
                count_pairings(shares.len(), invalid_count),
            );
        }
        checked
    }

    fn recheck_shares(&self, statement: &Statement, shares: &[(ValidatorIndex, CheckedShare)]) -> Vec<bool> {
        let validity = self.scheme.recheck_shares(statement, shares);
        let invalid_count = validity.iter().filter(|&&is_valid| !is_valid).count();
        self.record_share_checks(shares.len(), BATCHED_SHARE_US, count_pairings(shares.len(), invalid_count));
        // One message carries the shares of a whole group.
        self.record_waste(statement, shares.len(), invalid_count.min(1));
        validity
    }

    fn merge_shares(
        &self,
        contributors: &Bitmap,
        shares: &[(ValidatorIndex, CheckedShare)],
    ) -> Option<Signature> {
        let merged_shares = shares.len() as u64;
        *self.meter.lock() +=
            Counters { merged_shares, ..Counters::from_cpu_us(merged_shares * MERGE_SHARE_US) };
        self.scheme.merge_shares(contributors, shares)
    }

    fn verify_partial_sum(
        &self,
        statement: &Statement,
        contributors: &Bitmap,
        part: &Bitmap,
        sum: &Signature,
    ) -> bool {
        self.record_share_checks(part.count(), BATCHED_SHARE_US, 1);
        self.record_verdict(self.scheme.verify_partial_sum(statement, contributors, part, sum))
    }

    fn decode_unchecked(&self, share: &Share) -> Option<CheckedShare> {
        self.scheme.decode_unchecked(share)
    }
}
