//! Passes each peer message to the part that handles it.

use tiercert_consensus::{BlockId, Verified};
use tiercert_types::{Certificate, ValidatorIndex};

use super::Validator;
use crate::{
    budget::{Account, get_message_cost_us},
    ingress::Ingress,
    message::{
        Condition, EvidenceRequest, Hop, LaneMessage, MAX_ANSWER_BLOCKS, Message, RecoveryResponse,
        SignedEvidence, VerifiedMessage,
    },
    overlay::{confirmation::Confirmation, goal::Goal},
    recovery::{EVIDENCE_SIGNATURE_US, RELAYED_REQUEST_US, collect_evidence},
    silence::is_relay_request,
    sync::{build_announcement, serve_blocks},
};

impl Validator {
    /// Returns whether a pass is needed. About half of all messages need none: the second copy of each certificate,
    /// and the stripes between the first and the last.
    pub(super) fn handle_bytes(&mut self, sender: ValidatorIndex, bytes: &[u8]) -> bool {
        let Self { config, budget, verifier, chain, proposals, fetcher, surveys, context, outbox, .. } = self;
        let (was_down, revision, results) =
            (context.failures.is_down(sender), chain.get_revision(), &mut self.overlay.results);
        context.observe_message(sender);
        self.overlay.links.record_message(sender, context);
        if let Some(offer_stream_id) = Message::peek_transactions(bytes)
            && budget.is_refused(
                Account::for_transactions(sender, offer_stream_id),
                sender,
                context.now.monotonic_us,
            )
        {
            return was_down;
        }
        let (message, account) =
            Ingress { config, results, budget, verifier, chain, proposals, fetcher, surveys }
                .admit(sender, bytes, context, outbox)
                .unzip();
        let mut needs_pass = was_down
            || match &message {
                // The fetcher notes the arrival of a stored block, even if it is rejected.
                None => Message::has_final_tag(bytes),
                Some(Message::Certificate(certificate)) => chain.needs_certificate(&certificate.statement),
                Some(Message::Stripes { proposal, stripes, .. }) => {
                    proposals.get_assembly(&proposal.header).is_none_or(|held| held.needs_poll(stripes.len()))
                }
                Some(
                    Message::Lane(_)
                    | Message::Shutdown
                    | Message::BlockEcho { .. }
                    | Message::Nonce { hop: Hop::Direct, .. },
                ) => false,
                Some(_) => true,
            };
        if let Some(message) = message {
            self.handle_message(sender, message);
        }
        needs_pass |= std::mem::take(&mut self.transactions.lanes.needs_pass);
        if let Some(account) = account.flatten() {
            let cost_us = self.outbox.iter_message_sizes(sender).map(get_message_cost_us).sum();
            self.budget.charge_work(account, sender, cost_us, self.context.now.monotonic_us);
        }
        needs_pass || self.chain.get_revision() != revision
    }

    fn handle_message(&mut self, sender: ValidatorIndex, message: VerifiedMessage) {
        if sender != self.config.index {
            self.drain.inform_peer(sender, &mut self.outbox);
            if let Message::Survey { .. } = message {
                self.drain.record_survey(&self.context);
            }
            if self.outbox.is_silent && is_relay_request(&message) {
                return;
            }
        }
        if let Message::Vote { statement, .. } | Message::Votes(Certificate { statement, .. }) = message {
            self.agreement.equivocation.observe_vote(
                (sender, statement),
                &self.proposals,
                &self.chain,
                &mut self.outbox,
            );
        }
        let Self { chain, context, outbox, overlay, threshold, proposals, .. } = self;
        if let Some(goal) = Goal::for_input(&message).filter(|_| sender != self.config.index) {
            overlay.results.subscribe(sender, goal, chain, outbox);
        }
        if matches!(message, Message::Share { .. } | Message::CheckedShares { .. })
            && sender != self.config.index
        {
            outbox.commit_gate.record_share_sender(sender);
        }
        if matches!(
            message,
            Message::StripeRequest { is_query: false, .. }
                | Message::Lane(LaneMessage::StripeRequest { is_query: false, .. })
        ) {
            outbox.paused_peers.remove(sender);
        }
        match message {
            Message::Final { block, proof } => {
                self.fetcher.handle_stored_block(sender, (block, proof), chain, &mut self.log, context)
            }
            Message::ProposalSignature(signature) => self.agreement.equivocation.handle_signature(
                (sender, signature),
                proposals,
                chain,
                context,
                outbox,
            ),
            Message::Block(block) => _ = chain.insert_block(&block),
            Message::Stripes { proposal, stripes, announced, is_repair } => {
                proposal.proofs.iter().for_each(|proof| self.accept_certificate(proof, sender));
                self.proposals.handle_stripes(
                    sender,
                    proposal,
                    (stripes, announced, is_repair),
                    &self.chain,
                    &self.context,
                    &mut self.outbox,
                );
            }
            Message::FinalRequest { from_height, block_count } => {
                if from_height <= chain.get_full_height() && chain.damage.is_readable(from_height) {
                    outbox.send([sender], Message::FinalAcknowledgement { from_height });
                    outbox.send_stored_blocks(sender, from_height, block_count.min(MAX_ANSWER_BLOCKS));
                } else {
                    outbox.send([sender], build_announcement(chain, &self.log));
                }
            }
            Message::FinalAcknowledgement { from_height } => {
                self.fetcher.handle_acknowledgement(sender, from_height)
            }
            Message::HeightQuery { height, reason } => self.fetcher.neighbours.handle_query(
                (sender, height, reason),
                chain,
                &self.log,
                context,
                outbox,
            ),
            Message::StoredHeights { first, last } => {
                self.fetcher.handle_stored_heights(sender, first..=last, context)
            }
            Message::StripePause { is_paused: true } => outbox.pause_stripes(sender),
            Message::StripePause { is_paused: false } => outbox.paused_peers.remove(sender),
            Message::BlockRequest { block_hash, ancestor_count } => {
                serve_blocks(sender, block_hash, ancestor_count, chain, outbox)
            }
            Message::StripeRequest { view, proposer, stripes, is_query } => {
                proposals.handle_request(sender, (view, proposer), (stripes, is_query), context, outbox)
            }
            Message::Vote { statement, signature, attempt, is_direct, nonce } => {
                if let Some(nonce) = nonce.filter(|_| !is_direct) {
                    self.freshness.gatherer.handle_vote((sender, nonce), &statement, chain, context);
                }
                overlay.handle_vote(sender, (statement, signature), (attempt, is_direct), chain, context)
            }
            Message::Nonce { nonce, hop } => self.freshness.handle_nonce(sender, nonce, hop, context),
            Message::ExecutionVotes { votes, hop } => {
                self.executions.handle_votes(sender, votes, hop, chain, context)
            }
            Message::NoncePath(path) => self.freshness.handle_path(sender, &path, context, outbox),
            Message::ResendRequest { statement, is_share: false } => {
                overlay.handle_resend_request(sender, statement, outbox)
            }
            Message::ResendRequest { statement, is_share: true } => {
                threshold.handle_resend_request(sender, statement, outbox)
            }
            Message::ProposalConfirmation { header, proof } => overlay.aggregation.handle_confirmation(
                sender,
                Confirmation { header, proof },
                chain,
                context,
                outbox,
            ),
            Message::BlockEcho { block_hash, is_query } => {
                outbox.send(is_query.then_some(sender), Message::BlockEcho { block_hash, is_query: false })
            }
            Message::Votes(votes) => overlay.handle_votes(sender, votes, chain, context),
            Message::Certificate(certificate) => self.accept_certificate(&certificate, sender),
            Message::Activity(votes) => overlay.handle_activity(sender, votes, chain, context, outbox),
            Message::Shutdown => overlay.handle_shutdown(sender, chain),
            Message::DrainAnnouncement => self.drain.handle_announcement(sender, context),
            Message::Endorsement { block_hash } => self.endorsements.handle_endorsement(sender, block_hash),
            Message::MissingSurveys => self.drain.handle_missing_surveys(sender),
            Message::DrainObjection => self.drain.handle_objection(sender, outbox),
            Message::Probe { sent_at_us } => outbox.send(
                [sender],
                Message::ProbeReply {
                    sent_at_us,
                    delays_us: context.delays.get_own_row_us(),
                    unreached_peers: overlay.links.list_unreached_peers(context),
                },
            ),
            Message::ProbeReply { sent_at_us, delays_us, unreached_peers } => {
                overlay.links.handle_reply(sender, sent_at_us, unreached_peers, context);
                if let Some(round_trip_us) = overlay.handle_probe_reply(sender, sent_at_us, context) {
                    context.delays.record_round_trip(
                        self.config.topology.get_region(sender),
                        round_trip_us,
                        delays_us,
                    );
                    if context.is_isolated() || overlay.is_region_silent(sent_at_us, context) {
                        context.offer_gateway(sender);
                    }
                }
            }
            Message::Share { .. }
                if self.budget.is_refused(Account::InvalidShares, sender, context.now.monotonic_us) => {}
            Message::Share { block_id, .. }
            | Message::CheckedShares { block_id, .. }
            | Message::HeldShares { block_id, .. }
            | Message::PartialSum { block_id, .. } => {
                threshold.handle_message(sender, block_id, message, chain, context, outbox)
            }
            Message::MergeRequest { ref preliminary, .. } => {
                self.accept_certificate(preliminary, sender);
                if let Some(block_id) = BlockId::from_statement(&preliminary.statement) {
                    self.threshold.handle_message(
                        sender,
                        block_id,
                        message,
                        &self.chain,
                        &self.context,
                        &mut self.outbox,
                    );
                }
            }
            Message::Full(proof) => self.accept_full(proof, sender),
            Message::Lane(message) => {
                let account = Account::for_transactions(sender, message.get_offer_stream_id());
                let cost_us = self.transactions.lanes.handle_message(sender, message, chain, context, outbox);
                if cost_us > 0 && sender != self.config.index {
                    self.budget.charge_work(account, sender, cost_us, context.now.monotonic_us);
                }
            }
            Message::Chunks { batch, hop } => self.system_data.handle_peer_batch(sender, batch, hop),
            Message::Progress(progress) => {
                chain
                    .collect_certificates(&progress)
                    .into_iter()
                    .for_each(|message| outbox.send([sender], message));
                if (progress.view, progress.has_proposal) <= (chain.get_view(), false) {
                    proposals.announce(sender, chain.get_view(), context, outbox);
                }
            }
            Message::RecoveryRequest { nonce } => {
                let response = collect_evidence((sender, nonce), overlay.iter_verified_votes(), chain);
                outbox.send([sender], Message::RecoveryResponse(response))
            }
            Message::RecoveryResponse(response) => self.handle_recovery_response((sender, sender), response),
            Message::EvidenceRequest(request) => self.handle_evidence_request(sender, request),
            Message::SignedEvidence(evidence) => self.handle_signed_evidence(sender, evidence),
            Message::Survey { mut step, certificates } => {
                certificates.iter().for_each(|certificate| self.accept_certificate(certificate, sender));
                if !self.surveys.admit_step(sender, &mut step, &mut self.budget, &self.context) {
                    return;
                }
                let condition = (
                    self.get_condition(),
                    self.get_voting_ability(),
                    self.overlay.links.count_unreached_peers(self.surveys.get_voters(), &self.context),
                );
                self.surveys.handle_step(
                    (sender, step),
                    condition,
                    &self.chain,
                    &self.context,
                    &mut self.outbox,
                )
            }
            Message::RouteQuery { nonce } => self.router.handle_query(sender, nonce, context, outbox),
            Message::Routes { nonce, is_voting, routes } => {
                self.router.handle_routes(sender, &nonce, is_voting, routes, context)
            }
            Message::Routed(message) => {
                self.budget.charge_work(
                    Account::Routing,
                    sender,
                    self.router.record_cost_us(&message, context),
                    context.now.monotonic_us,
                );
                if let Some((origin, payload)) =
                    self.router.handle_message(sender, message, &self.verifier, context, outbox)
                {
                    self.handle_bytes(origin, &payload);
                }
            }
            Message::ClockRequest { nonce } => {
                outbox.send([sender], Message::ClockResponse { nonce, wall_us: context.now.wall_us })
            }
            Message::ClockResponse { nonce, wall_us } => {
                self.surveys.handle_clock_response(sender, &nonce, wall_us, context)
            }
        }
    }

    fn get_condition(&self) -> Condition {
        let overdue_at_us = self.readiness.get_progress_expiry_us(self.context.timeouts.get_overdue_us());
        match self.agreement.get_voter().get_recovery().allows_vote(self.chain.get_view()) {
            false => Condition::Recovering,
            true if self.context.now.monotonic_us < overdue_at_us => Condition::Running,
            true => Condition::Stalled,
        }
    }

    fn handle_evidence_request(&mut self, sender: ValidatorIndex, request: EvidenceRequest) {
        let Self { budget, context, outbox, .. } = self;
        let EvidenceRequest { requester, witness, nonce } = request;
        if witness != self.config.index {
            budget.charge_work(Account::Evidence, sender, RELAYED_REQUEST_US, context.now.monotonic_us);
            return self.surveys.evidence_relay.relay_request(request, context, outbox);
        }
        budget.charge_work(Account::Evidence, sender, EVIDENCE_SIGNATURE_US, context.now.monotonic_us);
        let RecoveryResponse { certificates, evidence, .. } =
            collect_evidence((requester, nonce), self.overlay.iter_verified_votes(), &self.chain);
        let certificates = certificates.into_iter().map(Verified::into_inner).collect();
        let response = RecoveryResponse { nonce, certificates, evidence };
        let mut evidence = SignedEvidence { requester, witness, response, signature: Default::default() };
        self.signer.sign_evidence(&mut evidence);
        outbox.send([sender], Message::SignedEvidence(evidence));
    }

    fn handle_signed_evidence(&mut self, sender: ValidatorIndex, evidence: SignedEvidence) {
        let Self { config, budget, verifier, chain, proposals, fetcher, surveys, context, outbox, .. } = self;
        budget.charge_work(Account::Evidence, sender, EVIDENCE_SIGNATURE_US, context.now.monotonic_us);
        if evidence.requester != config.index {
            return surveys.evidence_relay.relay_response(evidence, verifier, outbox);
        }
        if !surveys.is_expecting(evidence.response.nonce) {
            return;
        }
        if !verifier.verify_signed_evidence(&evidence) {
            return outbox.blame_relay(sender);
        }
        let (witness, results) = (evidence.witness, &mut self.overlay.results);
        let message: Message = Message::RecoveryResponse(evidence.response);
        if let Some((Message::RecoveryResponse(response), _)) =
            (Ingress { config, results, budget, verifier, chain, proposals, fetcher, surveys }).admit(
                witness,
                &message.encode(),
                context,
                outbox,
            )
        {
            self.handle_recovery_response((witness, sender), response);
        }
    }

    /// `sender` is `witness` or its relay.
    fn handle_recovery_response(
        &mut self,
        (witness, sender): (ValidatorIndex, ValidatorIndex),
        response: RecoveryResponse<Verified<Certificate>>,
    ) {
        for votes in response.evidence {
            if votes.aggregate.signers.contains(self.config.index)
                && self.agreement.get_voter().lacks_vote(&votes.statement, self.chain.get_tree())
            {
                if !self.verifier.verify_evidence(&votes) {
                    return self.outbox.blame_relay(witness);
                }
                self.agreement.handle_own_vote(votes.statement, &mut self.chain, &mut self.log);
            }
        }
        response.certificates.iter().for_each(|certificate| self.accept_certificate(certificate, sender));
        self.surveys.record_evidence(witness, sender);
    }
}
