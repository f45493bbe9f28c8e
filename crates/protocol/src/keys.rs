//! The only code that creates a [`Verified`] value, and the only code that signs.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use tiercert_consensus::{BlockId, ProposalPermit, ReportPermit, SharePermit, Verified, Verify, VotePermit};
use tiercert_crypto::{Aggregation, Claim, Hint, Scheme, Share};
use tiercert_types::{
    Aggregate, Bitmap, Certificate, DurableState, Epoch, ExecutionVote, ForceReport, FullCertificate, Hash,
    Signature, Statement, TransportSignature, ValidatorIndex,
};

use crate::{
    config::Config,
    identity::EpochSource,
    message::{
        BatchHeader, Fact, FullProof, RoutedMessage, SignedBatchHeader, SignedEvidence, VerifiedProposal,
    },
};

/// In a smaller set, computing a hint costs more than all its recipients save.
const MIN_VALIDATORS_FOR_HINTS: usize = 32;

/// Accepts values that were verified in another form.
struct Derived;

impl<T> Verify<T> for Derived {
    fn verify(&self, _: &T) -> bool {
        true
    }
}

fn derive<T>(value: T) -> Verified<T> {
    Verified::new(value, &Derived).expect("Derived accepts every value")
}

pub fn get_preliminary(proof: &Verified<FullProof>) -> Verified<Certificate> {
    derive(Certificate { statement: proof.block_id.to_statement(), aggregate: proof.preliminary.clone() })
}

/// The certificates of the validator's own log, which were verified before they were written. Those of an earlier
/// epoch are left out, since they are under other keys.
pub struct LoggedCertificates {
    pub pending: Vec<Verified<Certificate>>,
    pub tip: Option<Verified<FullProof>>,
    pub saved: Option<Verified<Certificate>>,
}

impl From<&DurableState> for LoggedCertificates {
    fn from(state: &DurableState) -> Self {
        let saved = state.saved.clone().filter(|saved| saved.epoch == state.epoch).map(|saved| Certificate {
            statement: Statement::Store { height: saved.get_height() },
            aggregate: Aggregate { signers: saved.signers, signature: saved.signature },
        });
        Self {
            pending: state.proofs.values().cloned().map(derive).collect(),
            tip: state
                .tip
                .as_ref()
                .filter(|tip| tip.block.header.get_epoch() == state.epoch)
                .map(FullProof::from)
                .map(derive),
            saved: saved.map(derive),
        }
    }
}

/// Uses public keys only.
#[derive(Clone)]
pub struct Verifier {
    config: Arc<Config>,
    scheme: Arc<dyn Scheme>,
    epochs: Arc<dyn EpochSource>,
    /// The hint of the latest message that had one, with the signature that it accompanied.
    received_hint: Arc<Mutex<Option<(Signature, Hint)>>>,
    check_count: Arc<AtomicU64>,
}

impl Verify<Certificate> for Verifier {
    fn verify(&self, Certificate { statement, aggregate }: &Certificate) -> bool {
        let (claim, hint) = (Claim::Aggregate(statement, aggregate), self.find_hint(&aggregate.signature));
        self.has_quorum(statement, aggregate) && self.count_check().verify_with_hint(claim, hint.as_ref())
    }
}

impl Verify<FullProof> for Verifier {
    fn verify(&self, FullProof { preliminary, full, block_id }: &FullProof) -> bool {
        let statement = block_id.to_statement();
        let claims = [Claim::Aggregate(&statement, preliminary), Claim::Group(&statement, &full.signature)];
        self.has_quorum(&statement, preliminary)
            && self.has_contributors(full)
            && self.count_check().verify(&claims)
    }
}

impl Verifier {
    pub fn new(config: Arc<Config>, scheme: Arc<dyn Scheme>, epochs: Arc<dyn EpochSource>) -> Self {
        Self { config, scheme, epochs, received_hint: Arc::default(), check_count: Arc::default() }
    }

    pub fn get_epochs(&self) -> Arc<dyn EpochSource> {
        self.epochs.clone()
    }

    /// Verifies `proof` for a block of the ended `epoch`. The outer `None` means that the keys are unreadable.
    pub fn verify_earlier_full(&self, epoch: Epoch, proof: FullProof) -> Option<Option<Verified<FullProof>>> {
        self.epochs.verify_proof(epoch, &proof).map(|is_valid| is_valid.then(|| derive(proof)))
    }

    /// The number of verifications by this value and its clones.
    pub fn get_check_count(&self) -> u64 {
        self.check_count.load(Ordering::Relaxed)
    }

    /// Returns the scheme for one verification.
    fn count_check(&self) -> &dyn Scheme {
        self.check_count.fetch_add(1, Ordering::Relaxed);
        &*self.scheme
    }

    /// Keeps `hint` until the next call, to verify `signature` and to pass it on.
    pub fn record_hint(&self, signature: Signature, hint: Hint) {
        *self.received_hint.lock() = Some((signature, hint));
    }

    fn find_hint(&self, signature: &Signature) -> Option<Hint> {
        self.received_hint.lock().filter(|(other, _)| other == signature).map(|(_, hint)| hint)
    }

    /// Returns the hint with which to pass on `claim`: a new one if this validator is the `sender`, or the received one.
    pub fn select_hint(&self, claim: Claim<'_>, sender: ValidatorIndex) -> Option<Hint> {
        if sender == self.config.index && self.config.topology.rule_size >= MIN_VALIDATORS_FOR_HINTS {
            return self.scheme.compute_hint(claim);
        }
        self.find_hint(&claim.get_signature())
    }

    fn has_quorum(&self, statement: &Statement, aggregate: &Aggregate) -> bool {
        aggregate.signers.is_valid_for(self.config.validator_count)
            && aggregate.signers.count() >= self.config.get_quorum(statement)
    }

    fn has_contributors(&self, full: &FullCertificate) -> bool {
        full.contributors.is_valid_for(self.config.validator_count)
            && full.contributors.count() == self.config.threshold
    }

    /// Verifies `full` for the block of `preliminary`.
    pub fn verify_full(
        &self,
        preliminary: &Verified<Certificate>,
        full: FullCertificate,
    ) -> Option<Verified<FullProof>> {
        let statement = &preliminary.statement;
        let block_id = BlockId::from_statement(statement)?;
        let (claim, hint) = (Claim::Group(statement, &full.signature), self.find_hint(&full.signature));
        let is_valid =
            self.has_contributors(&full) && self.count_check().verify_with_hint(claim, hint.as_ref());
        is_valid.then(|| derive(FullProof { preliminary: preliminary.aggregate.clone(), full, block_id }))
    }

    /// Whether the signers of `votes` have signed its statement. Those of a view need not be a quorum.
    pub fn verify_evidence(&self, votes: &Certificate) -> bool {
        (votes.statement.get_view().is_some() || self.has_quorum(&votes.statement, &votes.aggregate))
            && self.verify_votes(votes)
    }

    /// Whether the signers of `votes`, however few, have signed its statement.
    pub fn verify_votes(&self, votes: &Certificate) -> bool {
        self.count_check().verify(&[Claim::Aggregate(&votes.statement, &votes.aggregate)])
    }

    pub fn verify_digest(
        &self,
        signer: ValidatorIndex,
        digest: &Hash,
        signature: &TransportSignature,
    ) -> bool {
        self.count_check().verify_digest(signer, digest, signature)
    }

    pub fn verify_signed_evidence(&self, evidence: &SignedEvidence) -> bool {
        self.verify_digest(
            evidence.witness,
            &evidence.compute_digest(&self.config.chain_id, self.config.epoch),
            &evidence.signature,
        )
    }

    pub fn verify_batch(&self, SignedBatchHeader { header, signature }: &SignedBatchHeader) -> bool {
        self.verify_digest(
            header.id.source,
            &header.compute_digest(&self.config.chain_id, self.config.epoch),
            signature,
        )
    }

    pub fn verify_routed_message(&self, message: &RoutedMessage) -> bool {
        self.verify_digest(
            message.origin,
            &message.compute_digest(&self.config.chain_id, self.config.epoch),
            &message.signature,
        )
    }

    /// Checks only the signature.
    pub fn verify_report(&self, report: &ForceReport) -> bool {
        let validator_count = self.config.validator_count;
        report.validator.as_usize() < validator_count && {
            let signers = Bitmap::from_indices(validator_count, [report.validator]);
            let part = Aggregate { signers, signature: report.signature };
            self.count_check().aggregate_answers(&report.compute_digest(), &[&part]).aggregate.is_some()
        }
    }

    /// Adds disjoint `parts`, and finds the invalid ones.
    pub fn aggregate(&self, statement: &Statement, parts: &[&Aggregate]) -> Aggregation {
        self.count_check().aggregate(statement, parts)
    }

    /// Likewise for the answers to the survey with `root`.
    pub fn aggregate_answers(&self, root: &Hash, fact: &Fact, parts: &[&Aggregate]) -> Aggregation {
        self.count_check()
            .aggregate_answers(&fact.compute_digest(&self.config.chain_id, self.config.epoch, root), parts)
    }

    /// Likewise for the signatures on an execution.
    pub fn aggregate_executions(&self, vote: &ExecutionVote, parts: &[&Aggregate]) -> Aggregation {
        self.count_check()
            .aggregate_answers(&vote.compute_digest(&self.config.chain_id, self.config.epoch), parts)
    }

    /// Whether `certificate` has the signatures of t validators of this epoch on `vote`.
    pub fn verify_execution(&self, vote: &ExecutionVote, certificate: &Aggregate) -> bool {
        certificate.signers.is_valid_for(self.config.validator_count)
            && certificate.signers.count() >= self.config.threshold
            && self.aggregate_executions(vote, &[certificate]).aggregate.is_some()
    }

    /// As [`Verifier::aggregate`]. Returns the sum if it is a certificate, and the indices of the invalid parts.
    pub fn certify(
        &self,
        statement: Statement,
        parts: &[&Aggregate],
    ) -> (Option<Verified<Certificate>>, Vec<usize>) {
        let Aggregation { aggregate, invalid_parts } = self.aggregate(&statement, parts);
        let quorum = aggregate.filter(|sum| self.has_quorum(&statement, sum));
        (quorum.map(|aggregate| derive(Certificate { statement, aggregate })), invalid_parts)
    }

    /// Adds points without verifying them. Returns `None` if one does not decode.
    pub fn add_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        self.scheme.add_signatures(signatures)
    }

    /// Adds verified aggregates of disjoint signers. Returns `None` if their keys cancel, which takes faulty signers only.
    pub fn add_verified(&self, mut first: Aggregate, second: &Aggregate) -> Option<Aggregate> {
        first.signers.union_with(&second.signers);
        first.signature = self.add_signatures(&[first.signature, second.signature])?;
        (!self.scheme.is_identity(&first.signature)).then_some(first)
    }
}

/// The latest signatures of one kind, each with its statement.
struct SignatureCache<T>(Mutex<VecDeque<(Statement, T)>>);

impl<T: Clone> SignatureCache<T> {
    const CAPACITY: usize = 8;

    fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::default()))
    }

    fn get_or_sign(&self, statement: Statement, sign: impl FnOnce(&Statement) -> T) -> T {
        let mut entries = self.0.lock();
        if let Some((_, signature)) = entries.iter().find(|(other, _)| *other == statement) {
            return signature.clone();
        }
        let signature = sign(&statement);
        entries.truncate(Self::CAPACITY - 1);
        entries.push_front((statement, signature.clone()));
        signature
    }
}

/// Returns signatures only for what the voter has permitted, and for answers that cannot conflict.
#[derive(Clone)]
pub struct Signer {
    chain_id: Hash,
    epoch: Epoch,
    scheme: Arc<dyn Scheme>,
    votes: Arc<SignatureCache<Signature>>,
    shares: Arc<SignatureCache<Share>>,
}

impl Signer {
    pub fn new(chain_id: Hash, epoch: Epoch, scheme: Arc<dyn Scheme>) -> Self {
        Self { chain_id, epoch, scheme, votes: SignatureCache::new(), shares: SignatureCache::new() }
    }

    pub fn sign_vote(&self, permit: VotePermit) -> Signature {
        self.votes.get_or_sign(permit.get_statement(), |statement| self.scheme.sign_vote(statement))
    }

    pub fn sign_share(&self, permit: SharePermit) -> Share {
        self.shares
            .get_or_sign(permit.get_block().to_statement(), |statement| self.scheme.sign_share(statement))
    }

    /// Does the work of [`Signer::sign_vote`] ahead of the permit, and returns nothing.
    pub fn presign_vote(&self, statement: Statement) {
        self.votes.get_or_sign(statement, |statement| self.scheme.sign_vote(statement));
    }

    /// Likewise for [`Signer::sign_share`]. The scheme may get its share later, and no invalid one must stay in the cache.
    pub fn presign_share(&self, id: BlockId) {
        if self.scheme.has_share() {
            self.shares.get_or_sign(id.to_statement(), |statement| self.scheme.sign_share(statement));
        }
    }

    pub fn sign_proposal(&self, permit: ProposalPermit, proposal: &mut VerifiedProposal) {
        assert_eq!(
            (proposal.header.get_view(), proposal.header.parent_hash),
            (permit.view, permit.parent.hash)
        );
        proposal.signature = self.scheme.sign_digest(&proposal.compute_digest(&self.chain_id));
    }

    pub fn sign_batch(&self, header: BatchHeader, epoch: Epoch) -> SignedBatchHeader {
        SignedBatchHeader {
            signature: self.scheme.sign_digest(&header.compute_digest(&self.chain_id, epoch)),
            header,
        }
    }

    pub fn sign_report(&self, permit: ReportPermit, report: &mut ForceReport) {
        assert_eq!((report.nonce, report.has_current_log), (permit.nonce, permit.has_current_log));
        report.signature = self.scheme.sign_answer(&report.compute_digest());
    }

    pub fn sign_evidence(&self, evidence: &mut SignedEvidence) {
        evidence.signature = self.scheme.sign_digest(&evidence.compute_digest(&self.chain_id, self.epoch));
    }

    pub fn sign_routed_message(&self, message: &mut RoutedMessage) {
        message.signature = self.scheme.sign_digest(&message.compute_digest(&self.chain_id, self.epoch));
    }

    /// It needs no permit: a chain certifies one result for each `app_height`, however many a validator signs.
    pub fn sign_execution(&self, vote: &ExecutionVote, epoch: Epoch) -> Signature {
        self.scheme.sign_answer(&vote.compute_digest(&self.chain_id, epoch))
    }

    pub fn sign_answer(&self, root: &Hash, fact: &Fact) -> Signature {
        self.scheme.sign_answer(&fact.compute_digest(&self.chain_id, self.epoch, root))
    }
}
