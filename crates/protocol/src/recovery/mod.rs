//! Decides from which view on a starting validator may vote.
//!
//! A validator cannot tell an old disk from a current one, so every start is a recovery.
//!
//! - **Floor.** With fresh answers from t peers that are not recovering, and P the highest view that is
//!   proved, it records P+2 as a durable floor and casts no vote of rules 2 to 4 up to it. A lost vote in
//!   view v implies t votes in v-1, so some correct peer among any t holds a proof for v-2.
//! - **Resume.** If the cluster is stalled and fewer than t such peers exist, it resumes from its log after
//!   hearing from t-1 peers. It never does so if the log is lost, or if a peer shows one of its prepare or
//!   skip votes that the log lacks.
//!
//! With a log that looks intact, the floor is provisional until the cluster has passed it, and a stall before
//! that leads to the second path. Otherwise one restart and f silent validators would halt the chain for good.

mod delegate;
mod survey;

use std::collections::BTreeSet;

use tiercert_crypto::Claim;
use tiercert_types::{
    Certificate, DurableState, Hash, Record, Statement, ValidatorIndex, View, Vote, VoteKind,
};

use self::{
    delegate::{Delegate, compute_challenge},
    survey::Survey,
};
use crate::{Answer, Attestation, Condition, Message, RecoveryResponse, SyncId, Validator, context::Context};

/// How often the answers are evaluated.
const SCAN_INTERVAL_US: u64 = 50_000;

pub struct Recovery {
    survey: Option<Survey>,
    pub delegate: Delegate,
    scan_at_us: u64,
    /// Since when t-1 peers have answered.
    answered_since_us: Option<u64>,
    logged_votes: BTreeSet<Vote>,
    /// The log is not expected to hold votes up to this view.
    pruned_view: View,
    /// The highest view of a final header in an answer. The log cannot hold that proof, so it opens no view.
    final_view: View,
    is_lost: bool,
    floor: View,
    /// The floor from t answers, while it is not yet recorded.
    provisional_floor: Option<View>,
    /// The sync that makes a new floor durable.
    floor_sync_id: Option<SyncId>,
    pub finished_at_us: u64,
}

impl Recovery {
    pub fn new(context: &mut Context, state: &DurableState) -> Self {
        Self {
            survey: Some(Survey::new(context)),
            delegate: Delegate::default(),
            scan_at_us: 0,
            answered_since_us: None,
            logged_votes: state.votes.clone(),
            pruned_view: state
                .floor
                .max(state.tip.as_ref().map_or(View::ZERO, |tip| tip.block.header.get_view())),
            final_view: View::ZERO,
            is_lost: state.is_lost,
            floor: state.floor,
            provisional_floor: None,
            floor_sync_id: None,
            finished_at_us: 0,
        }
    }

    pub fn is_asking(&self) -> bool {
        self.survey.is_some() && self.provisional_floor.is_none()
    }

    fn finish(&mut self, now_us: u64) {
        (self.survey, self.provisional_floor, self.is_lost, self.finished_at_us) =
            (None, None, false, now_us);
    }

    pub fn allows_vote(&self, view: View) -> bool {
        self.survey.is_none() && self.floor_sync_id.is_none() && view > self.floor
    }
}

impl Validator {
    fn get_proved_view(&self) -> View {
        self.chain.highest_view.max(self.recovery.final_view)
    }

    fn get_answer(&self) -> Answer {
        let condition = match (self.is_voting(), self.quorum_watch.has_recent_progress(&self.context)) {
            (false, _) => Condition::Recovering,
            (true, false) => Condition::Stalled,
            (true, true) => Condition::Running,
        };
        Answer { condition, highest_view: self.chain.highest_view }
    }

    pub(crate) fn handle_attestation_request(&mut self, delegate: ValidatorIndex, challenge: Hash) {
        if self.context.admit_request(delegate) {
            let answer = self.get_answer();
            let signature = self
                .context
                .scheme
                .sign_digest(&answer.compute_digest(&self.context.genesis.chain_id, &challenge));
            self.context.send(
                [delegate],
                Message::Attestation { challenge, attestation: Attestation { answer, signature } },
            );
        }
    }

    pub(crate) fn handle_attestations(
        &mut self,
        delegate: ValidatorIndex,
        nonces: &[u64],
        attestations: &[(ValidatorIndex, Attestation)],
    ) {
        let context = &mut self.context;
        let Some(survey) = self.recovery.survey.as_mut().filter(|survey| nonces.contains(&survey.nonce))
        else {
            return;
        };
        let (topology, challenge) = (context.topology.clone(), compute_challenge(nonces));
        let members = &topology.shards[topology.get_shard(delegate)].members;
        if topology.get_shard(delegate) == context.get_shard() || !context.admit_request(delegate) {
            return;
        }
        for (member, Attestation { answer, signature }) in attestations.iter().take(members.len()) {
            if members.contains(member)
                && survey.is_news(*member, answer)
                && context.scheme.verify_digest(
                    *member,
                    &answer.compute_digest(&context.genesis.chain_id, &challenge),
                    signature,
                )
            {
                survey.insert_answer(*member, *answer);
            }
        }
    }

    pub(crate) fn handle_recovery_request(&mut self, sender: ValidatorIndex, nonce: u64, is_delegated: bool) {
        if is_delegated {
            self.recovery.delegate.handle_request(sender, nonce);
        }
        let chain = &self.chain;
        let highest_proof = chain.iter_proofs().max_by_key(|proof| proof.statement.get_view());
        let highest_final =
            chain.get_highest_final().map(|(link, aggregate)| (link.header.clone(), aggregate.clone()));
        let highest_final = highest_final
            .or(chain.tip.as_ref().map(|tip| (tip.block.header.clone(), tip.preliminary.clone())));
        let tallied = self.aggregation.iter_verified_votes();
        let tallied =
            tallied.map(|(&statement, aggregate)| Certificate { statement, aggregate: aggregate.clone() });
        let evidence =
            tallied.chain(chain.iter_proofs()).filter(|votes| votes.aggregate.signers.contains(sender));
        let evidence = evidence.max_by_key(|votes| (votes.statement.get_view(), votes.statement));
        let response =
            RecoveryResponse { nonce, answer: self.get_answer(), highest_proof, highest_final, evidence };
        self.context.send([sender], Message::RecoveryResponse(Box::new(response)));
    }

    pub(crate) fn handle_recovery_response(&mut self, sender: ValidatorIndex, response: RecoveryResponse) {
        if self.recovery.survey.as_ref().is_none_or(|survey| survey.nonce != response.nonce) {
            return;
        }
        if let Some(proof) = response.highest_proof.clone() {
            self.verify_certificate(sender, proof, self.context.now.monotonic_us);
        }
        if let Some((header, aggregate)) =
            response.highest_final.filter(|(header, _)| header.get_view() > self.get_proved_view())
        {
            let statement =
                Statement::Commit { height: header.get_height(), block_hash: header.compute_hash() };
            let certificate = Certificate { statement, aggregate };
            if !self.context.verify_certificates(&[&certificate], None) {
                return self.context.blame_relay(sender);
            }
            self.recovery.final_view = header.get_view();
            if self.is_needed(&statement) {
                self.accept_certificate(certificate, sender, self.context.now.monotonic_us);
            }
        }
        if let Some(evidence) = &response.evidence {
            self.check_evidence(sender, evidence);
        }
        if let Some(survey) = &mut self.recovery.survey {
            survey.mark_responder(sender);
            survey.insert_answer(sender, response.answer);
        }
    }

    /// Records durably that the log is old if `evidence` holds a vote of this validator that the log lacks.
    fn check_evidence(&mut self, sender: ValidatorIndex, Certificate { statement, aggregate }: &Certificate) {
        let vote = match *statement {
            Statement::Prepare { view, block_hash } => Vote { view, kind: VoteKind::Prepare(block_hash) },
            Statement::Skip { view } => Vote { view, kind: VoteKind::Skip },
            _ => return,
        };
        let recovery = &self.recovery;
        let is_logged = vote.view <= recovery.pruned_view || recovery.logged_votes.contains(&vote);
        if recovery.is_lost || is_logged || !aggregate.signers.contains(self.context.index) {
            return;
        }
        if !self.context.scheme.verify(&[Claim::Aggregate(statement, aggregate)]) {
            return self.context.blame_relay(sender);
        }
        tracing::warn!(
            view = vote.view.0,
            "the log lacks a vote that this validator sent: waiting for t running peers"
        );
        self.recovery.is_lost = true;
        self.context.append(Record::StateLost);
        self.context.request_sync();
    }

    pub(crate) fn advance_recovery(&mut self) {
        self.recovery.delegate.advance(&mut self.context);
        self.recovery.floor_sync_id.take_if(|sync_id| *sync_id <= self.context.completed_sync);
        if let Some(floor) = self.recovery.provisional_floor {
            if self.recovery.is_lost || self.chain.highest_view >= floor {
                return self.record_floor(floor);
            }
            if self.quorum_watch.has_recent_progress(&self.context) {
                return;
            }
        }
        if self.recovery.survey.is_none() || !self.context.is_due(self.recovery.scan_at_us) {
            return;
        }
        // An attested answer carries no evidence, but it counts only once its highest proof has arrived.
        for proof in self.chain.iter_proofs().collect::<Vec<_>>() {
            self.check_evidence(self.context.index, &proof);
        }
        let highest_view = self.get_proved_view();
        let (context, recovery) = (&mut self.context, &mut self.recovery);
        let Some(survey) = &mut recovery.survey else { return };
        recovery.scan_at_us = context.start_timer(SCAN_INTERVAL_US);
        let (threshold, now_us) = (context.genesis.threshold, context.now.monotonic_us);
        let count_answers = |matches: fn(Condition) -> bool| survey.count_answers(highest_view, matches);

        if recovery.provisional_floor.is_none()
            && count_answers(|condition| condition != Condition::Recovering) >= threshold
        {
            recovery.provisional_floor = Some(highest_view + 2);
            // Only later answers can show that the cluster has stalled below the floor.
            *survey = Survey::new(context);
            (recovery.answered_since_us, recovery.scan_at_us) = (None, now_us + context.timeouts.quorum_us);
            context.start_timer(0);
            return;
        }
        let has_enough_answers = count_answers(|_| true) + 1 >= threshold;
        if has_enough_answers {
            recovery.answered_since_us.get_or_insert(now_us);
        }
        let has_waited =
            recovery.answered_since_us.is_some_and(|since_us| since_us + context.timeouts.hedge_us <= now_us);
        // More than f peers include a correct one.
        let witness_count = (context.genesis.get_fault_bound() + 1).min(threshold - 1);
        let is_stalled = count_answers(|condition| condition == Condition::Recovering) >= witness_count
            || (has_waited && count_answers(|condition| condition != Condition::Running) >= witness_count);
        if recovery.is_lost || !has_enough_answers || !is_stalled {
            return survey.send_requests(context, has_enough_answers);
        }
        // An old log may lack a skip vote in a view that has ended, and no such view needs a commit vote.
        recovery.floor = recovery.floor.max(highest_view);
        tracing::info!(
            view = highest_view.0 + 1,
            "fewer than t peers are running: voting resumes from the log"
        );
        self.recovery.finish(now_us);
    }

    fn record_floor(&mut self, floor: View) {
        // Without the proof that the floor is passed, a restart would fall back below it.
        self.log_justification(self.chain.get_latest_link().hash);
        let (context, recovery) = (&mut self.context, &mut self.recovery);
        recovery.floor = recovery.floor.max(floor);
        context.append(Record::Floor(recovery.floor));
        recovery.floor_sync_id = Some(context.request_sync());
        tracing::info!(floor = recovery.floor.0, "recovered from t peers: voting resumes above the floor");
        recovery.finish(context.now.monotonic_us);
    }
}
