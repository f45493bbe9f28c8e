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

use std::collections::BTreeSet;

use rand::RngExt;
use tiercert_crypto::Claim;
use tiercert_types::{Certificate, DurableState, Record, Statement, ValidatorIndex, View, Vote, VoteKind};

use crate::{Message, RecoveryResponse, SyncId, Validator, context::Context};

/// The most requests that await an answer. Each may need a new connection.
const MAX_OUTSTANDING: usize = 256;
/// How often the peers are scanned for requests to send.
const SCAN_INTERVAL_US: u64 = 50_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Running,
    Stalled,
    Recovering,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    asked_at_us: Option<u64>,
    answer: Option<Answer>,
}

struct Survey {
    nonce: u64,
    peers: Vec<Peer>,
    /// Own shard first, since it holds this validator's latest votes. Then the region, then the rest.
    order: Vec<ValidatorIndex>,
    scan_at_us: u64,
    /// Since when every peer has been asked and t-1 have answered.
    complete_since_us: Option<u64>,
    logged_votes: BTreeSet<Vote>,
    /// The log is not expected to hold votes up to this view.
    pruned_view: View,
}

impl Survey {
    fn count_answers(&self, matches: impl Fn(Answer) -> bool) -> usize {
        self.peers.iter().filter(|peer| peer.answer.is_some_and(&matches)).count()
    }

    fn ask(&mut self, context: &mut Context, peers: Vec<ValidatorIndex>) {
        peers.iter().for_each(|&peer| self.peers[peer as usize].asked_at_us = Some(context.now.monotonic_us));
        context.send(peers, Message::RecoveryRequest { nonce: self.nonce });
    }

    fn send_requests(&mut self, context: &mut Context) {
        let (now_us, retry_us) = (context.now.monotonic_us, context.timeouts.view_us);
        let is_recent =
            |peer: &Peer| peer.asked_at_us.is_some_and(|asked_at_us| asked_at_us + retry_us > now_us);
        let get_peer = |index: &ValidatorIndex| &self.peers[*index as usize];
        let outstanding = self.order.iter().filter(|&index| {
            get_peer(index).answer.is_none()
                && is_recent(get_peer(index))
                && !context.unreachable.contains(*index)
        });
        let capacity = MAX_OUTSTANDING.saturating_sub(outstanding.count());
        // Answers are refreshed only when they are many and still decide nothing.
        let is_undecided = self.complete_since_us.is_some();
        let unasked = self.order.iter().filter(|index| get_peer(index).asked_at_us.is_none());
        let mut repeated: Vec<_> = self
            .order
            .iter()
            .filter(|index| {
                let peer = get_peer(index);
                peer.asked_at_us.is_some() && !is_recent(peer) && (peer.answer.is_none() || is_undecided)
            })
            .collect();
        repeated.sort_by_key(|index| get_peer(index).asked_at_us);
        let peers = unasked.chain(repeated).take(capacity).copied().collect();
        self.ask(context, peers);
    }
}

pub struct Recovery {
    survey: Option<Survey>,
    is_lost: bool,
    floor: View,
    /// The sync that makes a new floor durable.
    floor_sync_id: Option<SyncId>,
    pub finished_at_us: u64,
}

impl Recovery {
    pub fn new(context: &mut Context, state: &DurableState) -> Self {
        let (topology, index) = (&context.topology, context.index);
        let validator_count = topology.validator_count as ValidatorIndex;
        let mut order: Vec<_> =
            (1..validator_count).map(|offset| (index + offset) % validator_count).collect();
        order.sort_by_key(|&peer| {
            (
                topology.get_shard(peer) != topology.get_shard(index),
                topology.get_region(peer) != topology.get_region(index),
            )
        });
        let survey = Survey {
            nonce: context.rng.random(),
            peers: vec![Peer::default(); validator_count as usize],
            order,
            scan_at_us: 0,
            complete_since_us: None,
            logged_votes: state.votes.clone(),
            pruned_view: state.floor.max(state.tip.as_ref().map_or(0, |tip| tip.block.header.view)),
        };
        Self {
            survey: Some(survey),
            is_lost: state.is_lost,
            floor: state.floor,
            floor_sync_id: None,
            finished_at_us: 0,
        }
    }

    pub fn is_asking(&self) -> bool {
        self.survey.is_some()
    }

    pub fn allows_vote(&self, view: View) -> bool {
        self.survey.is_none() && self.floor_sync_id.is_none() && view > self.floor
    }
}

impl Validator {
    pub(crate) fn handle_recovery_request(&mut self, sender: ValidatorIndex, nonce: u64) {
        let chain = &self.chain;
        let highest_proof = chain.iter_proofs().max_by_key(|proof| proof.statement.get_view());
        let highest_final = chain.preliminary.iter().rev().find_map(|(height, aggregate)| {
            Some((chain.get_link(chain.final_hashes.get(height)?)?.header.clone(), aggregate.clone()))
        });
        let highest_final = highest_final
            .or(chain.tip.as_ref().map(|tip| (tip.block.header.clone(), tip.preliminary.clone())));
        let tallied = self.aggregation.iter_verified_votes();
        let tallied =
            tallied.map(|(&statement, aggregate)| Certificate { statement, aggregate: aggregate.clone() });
        let evidence =
            tallied.chain(chain.iter_proofs()).filter(|votes| votes.aggregate.signers.contains(sender));
        let evidence = evidence.max_by_key(|votes| (votes.statement.get_view(), votes.statement));
        let response = RecoveryResponse {
            nonce,
            is_recovering: !self.recovery.allows_vote(chain.get_view()),
            is_stalled: !self.has_recent_progress(),
            highest_proof,
            highest_final,
            evidence,
        };
        self.context.send([sender], Message::RecoveryResponse(Box::new(response)));

        // The sender has just started, and its connection is open.
        if let Some(survey) = &mut self.recovery.survey {
            let Peer { asked_at_us, answer } = survey.peers[sender as usize];
            let is_in_flight = asked_at_us
                .is_some_and(|at_us| at_us + self.context.timeouts.delay_us > self.context.now.monotonic_us);
            if answer.is_none() && !is_in_flight {
                survey.ask(&mut self.context, vec![sender]);
            }
        }
    }

    pub(crate) fn handle_recovery_response(&mut self, sender: ValidatorIndex, response: RecoveryResponse) {
        if self.recovery.survey.as_ref().is_none_or(|survey| survey.nonce != response.nonce) {
            return;
        }
        if let Some(proof) = response.highest_proof.clone() {
            self.handle_certificate(sender, proof);
        }
        if let Some((header, aggregate)) =
            response.highest_final.filter(|(header, _)| header.view > self.chain.highest_view)
        {
            let statement = Statement::Commit { height: header.height, block_hash: header.compute_hash() };
            let certificate = Certificate { statement, aggregate };
            if !self.context.verify_certificates(&[&certificate], None) {
                return self.context.blame_relay(sender);
            }
            self.chain.highest_view = header.view;
            if self.is_needed(&statement) {
                self.accept_certificate(certificate, sender);
            }
        }
        if let Some(evidence) = &response.evidence {
            self.check_evidence(sender, evidence);
        }
        let Some(survey) = &mut self.recovery.survey else { return };
        let answer = &mut survey.peers[sender as usize].answer;
        *answer = Some(match (response.is_recovering, response.is_stalled) {
            (true, _) => Answer::Recovering,
            (false, true) => Answer::Stalled,
            (false, false) => Answer::Running,
        });
    }

    /// Records durably that the log is old if `evidence` holds a vote of this validator that the log lacks.
    fn check_evidence(&mut self, sender: ValidatorIndex, Certificate { statement, aggregate }: &Certificate) {
        let vote = match *statement {
            Statement::Prepare { view, block_hash } => Vote { view, kind: VoteKind::Prepare(block_hash) },
            Statement::Skip { view } => Vote { view, kind: VoteKind::Skip },
            _ => return,
        };
        let is_unlogged =
            |survey: &Survey| vote.view > survey.pruned_view && !survey.logged_votes.contains(&vote);
        if self.recovery.is_lost
            || !aggregate.signers.contains(self.context.index)
            || !self.recovery.survey.as_ref().is_some_and(is_unlogged)
        {
            return;
        }
        if !self.context.scheme.verify(&[Claim::Aggregate(statement, aggregate)]) {
            return self.context.blame_relay(sender);
        }
        tracing::warn!(
            view = vote.view,
            "the log lacks a vote that this validator sent: waiting for t running peers"
        );
        self.recovery.is_lost = true;
        self.context.append(Record::StateLost);
        self.context.request_sync();
    }

    pub(crate) fn advance_recovery(&mut self) {
        let (context, recovery) = (&mut self.context, &mut self.recovery);
        recovery.floor_sync_id.take_if(|sync_id| *sync_id <= context.completed_sync);
        let Some(survey) = &mut recovery.survey else { return };
        if !context.is_due(survey.scan_at_us) {
            return;
        }
        survey.scan_at_us = context.start_timer(SCAN_INTERVAL_US);
        let (threshold, now_us) = (context.genesis.threshold, context.now.monotonic_us);

        if survey.count_answers(|answer| answer != Answer::Recovering) >= threshold {
            recovery.floor = recovery.floor.max(self.chain.highest_view + 2);
            context.append(Record::Floor(recovery.floor));
            recovery.floor_sync_id = Some(context.request_sync());
            tracing::info!(floor = recovery.floor, "recovered from t peers: voting resumes above the floor");
        } else {
            let has_enough_answers = survey.count_answers(|_| true) + 1 >= threshold;
            let are_all_asked =
                survey.order.iter().all(|&peer| survey.peers[peer as usize].asked_at_us.is_some());
            if has_enough_answers && are_all_asked {
                survey.complete_since_us.get_or_insert(now_us);
            }
            // More than f peers include a correct one.
            let witness_count = (context.genesis.get_fault_bound() + 1).min(threshold - 1);
            let has_waited = survey
                .complete_since_us
                .is_some_and(|since_us| since_us + context.timeouts.hedge_us <= now_us);
            let is_stalled = survey.count_answers(|answer| answer == Answer::Recovering) >= witness_count
                || (has_waited && survey.count_answers(|answer| answer != Answer::Running) >= witness_count);
            if recovery.is_lost || !has_enough_answers || !is_stalled {
                return survey.send_requests(context);
            }
            tracing::info!(
                view = self.chain.get_view(),
                "the cluster is stalled: resuming from the vote log"
            );
        }
        (recovery.survey, recovery.is_lost, recovery.finished_at_us) = (None, false, now_us);
    }
}
