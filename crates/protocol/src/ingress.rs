//! Admits, decodes and verifies a peer's bytes: the result is a verified message, or a rejection of the sender.
//!
//! Cheap checks come first. Nothing is hashed or paired unless the validator needs it, and whatever then fails
//! counts against its sender. Votes and shares are checked here only for their form and their sender, because their
//! signatures are verified in batches, where each stays attributed to its sender.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_consensus::{BlockId, Verified};
use tiercert_types::{
    Aggregate, Bitmap, Block, Certificate, MAX_APP_HASH_BYTES, MAX_UNCERTIFIED_COUNT, ValidatorIndex,
};

use crate::{
    budget::{Account, Budget, LARGE_MESSAGE_BYTES, get_message_cost_us},
    chain::Chain,
    config::Config,
    data::{Proposals, is_scheduled},
    keys::Verifier,
    message::{
        BlockParts, FullProof, Hop, MAX_OVERHEAD_BYTES, Message, Proposal, RecoveryResponse, Route,
        ShareRoute, SignedEvidence, SignedExecution, VerifiedMessage, VerifiedProposal,
    },
    overlay::{commit_gate::get_named_hash, context::Context, goal::Goal, outbox::Outbox, results::Results},
    recovery::Surveys,
    schedule::MAX_EVIDENCE_COUNT,
    sync::Fetcher,
};

#[derive(Debug, PartialEq, Eq)]
pub enum Rejection {
    /// A correct peer can send this: a duplicate, a late message, or one beyond a rate limit.
    Unneeded,
    /// The sender should have verified what it passed on.
    Invalid,
}

use Rejection::{Invalid, Unneeded};

fn require(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}

/// The parts whose state decides what is needed.
pub struct Ingress<'a> {
    pub config: &'a Config,
    pub results: &'a mut Results,
    pub budget: &'a mut Budget,
    pub verifier: &'a Verifier,
    pub chain: &'a Chain,
    pub proposals: &'a Proposals,
    pub fetcher: &'a mut Fetcher,
    pub surveys: &'a Surveys,
}

impl Ingress<'_> {
    /// Returns the message, and for a request the account that pays for its answer. Charges `sender` for a rejected one.
    pub fn admit(
        &mut self,
        sender: ValidatorIndex,
        bytes: &[u8],
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<(VerifiedMessage, Option<Account>)> {
        let now_us = context.now.monotonic_us;
        let (is_large, cost_us) = (bytes.len() >= LARGE_MESSAGE_BYTES, get_message_cost_us(bytes.len()));
        if self.budget.is_refused(Account::Invalid, sender, now_us)
            || (is_large && self.budget.is_refused(Account::Unneeded, sender, now_us))
        {
            return None;
        }
        let result = Message::decode_with_hint(bytes).map_err(|_| Invalid).and_then(|(message, hint)| {
            if let Some((signature, hint)) = message.get_hinted_signature().zip(hint) {
                self.verifier.record_hint(signature, hint);
            }
            if let Some(block_hash) = get_named_hash(&message) {
                outbox.record_named_hash(sender, block_hash);
            }
            let account =
                self.budget.select_account(sender, &message).filter(|_| sender != self.config.index);
            if let Some(account) = account {
                require(!self.budget.is_refused(account, sender, now_us), Unneeded)?;
                self.budget.charge_work(account, sender, cost_us, now_us);
            }
            require(self.is_well_formed(sender, &message), Invalid)?;
            require(self.matches_shards(sender, &message), Unneeded)?;
            if is_large && self.has_all_stripes(&message) {
                self.budget.charge_work(Account::Unneeded, sender, cost_us, now_us);
            }
            if let Message::Final { proof, .. } = &message {
                self.fetcher.record_arrival(sender, proof.block_id.height, self.chain, context);
            }
            if message.has_pausable_stripes() {
                self.fetcher.stripe_pause.record_stripes(sender, outbox);
            }
            if let Some(goal) = Goal::for_result(&message) {
                self.results.record_delivery(sender, goal, outbox);
            }
            Ok((self.verify(message)?, account))
        });
        match result {
            Ok(admitted) => return Some(admitted),
            Err(Unneeded) => {}
            Err(Invalid) => outbox.blame_relay(sender),
        }
        if is_large {
            self.budget.charge_work(Account::Unneeded, sender, cost_us, now_us);
        }
        None
    }

    /// Whether `message` has stripes that are all held. Its announcement may still be needed.
    fn has_all_stripes(&self, message: &Message) -> bool {
        let Message::Stripes { proposal, stripes, .. } = message else { return false };
        let assembly = self.proposals.get_assembly(&proposal.header);
        assembly.is_some_and(|held| {
            stripes.iter().all(|(index, _)| held.get_stripe(usize::from(*index)).is_some())
        })
    }

    /// Checks what depends only on the validator set: sizes, and for whom `sender` may speak.
    fn is_well_formed(&self, sender: ValidatorIndex, message: &Message) -> bool {
        let Config { validator_count, threshold, share_width, topology, .. } = self.config;
        let is_set = |bitmap: &Bitmap| bitmap.is_valid_for(*validator_count);
        // From `origin` to a relay, or from a relay to `destination`.
        let is_relay_hop = |origin: ValidatorIndex, destination: ValidatorIndex| {
            origin.max(destination).as_usize() < *validator_count
                && origin != destination
                && (sender == origin) != (self.config.index == destination)
        };
        match message {
            Message::Chunks { batch, .. } => batch.is_within_limit(),
            Message::NoncePath(path) => path.is_well_formed(),
            Message::ProposalConfirmation { header, proof } => {
                header.get_proposer().as_usize() < *validator_count
                    && (header.get_proposer() == sender) == proof.is_some()
                    && proof.as_ref().is_none_or(|proof| is_set(&proof.signers))
            }
            Message::Votes(Certificate { aggregate: Aggregate { signers, .. }, .. }) => {
                signers.iter_validators().next().filter(|_| is_set(signers)).is_some_and(|first| {
                    let origin = topology.get_region(first);
                    (origin == self.config.region) == self.config.is_region_member(sender)
                        && signers.iter_validators().all(|signer| topology.get_region(signer) == origin)
                })
            }
            Message::ExecutionVotes { votes, hop } => {
                *hop != Hop::Region
                    && votes.len() as u64 <= MAX_UNCERTIFIED_COUNT
                    && votes.iter().all(|SignedExecution { vote, aggregate: Aggregate { signers, .. } }| {
                        vote.execution.app_hash.len() <= MAX_APP_HASH_BYTES
                            && is_set(signers)
                            && !signers.is_empty()
                            && (*hop == Hop::Direct || signers.iter_validators().eq([sender]))
                    })
            }
            Message::Activity(votes) => {
                is_set(&votes.aggregate.signers) && votes.statement.get_view().is_none()
            }
            Message::ProbeReply { delays_us, unreached_peers, .. } => {
                delays_us.len() == topology.region_count
                    && unreached_peers.iter().all(|peer| peer.as_usize() < *validator_count)
            }
            Message::Share { share, .. } => share.0.len() == *share_width,
            Message::CheckedShares { shares, .. } => shares
                .iter()
                .all(|(owner, share)| owner.as_usize() < *validator_count && share.0.len() == *share_width),
            Message::HeldShares { owners, .. } => is_set(owners),
            Message::MergeRequest { request, .. } => {
                is_set(&request.contributors)
                    && request.contributors.count() == *threshold
                    && request.part.is_subset(&request.contributors)
                    && !request.part.is_empty()
            }
            Message::Stripes { proposal, stripes, announced, .. } => {
                proposal.header.get_epoch() == self.config.epoch
                    && proposal.header.get_proposer().as_usize() < *validator_count
                    && proposal.layout.is_well_formed()
                    && stripes.is_sorted_by(|first, second| first.0 < second.0)
                    && stripes.iter().all(|(index, _)| usize::from(*index) < proposal.layout.hashes.len())
                    && announced.iter().all(|index| index < proposal.layout.hashes.len())
                    && proposal.transits.is_sorted_by(|first, second| first.destination < second.destination)
                    && proposal.transits.iter().all(|transit| {
                        (transit.via.max(transit.destination) as usize) < topology.region_count
                    })
                    && proposal.absent.as_ref().is_none_or(is_set)
                    && proposal.execution_certificates.len() as u64 <= MAX_UNCERTIFIED_COUNT
                    && proposal.evidence.len() <= MAX_EVIDENCE_COUNT
                    && proposal.evidence.iter().all(|votes| is_set(&votes.aggregate.signers))
                    && proposal.proofs.len() <= 2 * VerifiedProposal::MAX_ATTACHED_VIEWS
                    && proposal.proofs.iter().all(|proof| proof.statement.get_view().is_some())
            }
            Message::RecoveryResponse(response) => {
                response.certificates.len() <= 3 && response.evidence.len() <= 3
            }
            Message::Routes { routes, .. } => {
                routes.len() <= *validator_count
                    && routes.iter().all(|Route { destination, path, .. }| {
                        destination.as_usize() < *validator_count
                            && is_set(path)
                            && path.contains(sender)
                            && path.contains(*destination)
                    })
            }
            Message::Routed(message) => {
                message.origin.max(message.destination).as_usize() < *validator_count
                    && message.origin != message.destination
                    && usize::from(message.hop_count) < *validator_count
                    && (message.is_bulk || message.payload.len() <= MAX_OVERHEAD_BYTES)
            }
            Message::EvidenceRequest(request) => is_relay_hop(request.requester, request.witness),
            Message::SignedEvidence(SignedEvidence { requester, witness, response, .. }) => {
                is_relay_hop(*witness, *requester)
                    && [&response.certificates, &response.evidence].into_iter().all(|list| {
                        list.len() <= 3 && list.iter().all(|votes| is_set(&votes.aggregate.signers))
                    })
            }
            Message::Survey { step, certificates } => {
                certificates.len() <= 3 && step.is_well_formed(*validator_count)
            }
            _ => true,
        }
    }

    /// Whether the well-formed `message` fits this validator's shards. A correct peer whose genesis has other hosts
    /// or another `shard_size` has other shards.
    fn matches_shards(&self, sender: ValidatorIndex, message: &Message) -> bool {
        let topology = &self.config.topology;
        let is_in_shard_of = |member, other| topology.get_shard(member) == topology.get_shard(other);
        match message {
            Message::Vote { is_direct: false, .. } | Message::Nonce { hop: Hop::Shard, .. } => {
                self.config.is_shard_member(sender)
            }
            Message::Votes(votes) if self.config.is_region_member(sender) => {
                votes.aggregate.signers.iter_validators().all(|signer| is_in_shard_of(signer, sender))
            }
            Message::ExecutionVotes { hop: Hop::Shard, .. } => self.config.is_shard_member(sender),
            // A sum across shards would overlap the sums of correct combiners.
            Message::ExecutionVotes { votes, .. } => {
                votes.iter().map(|signed| &signed.aggregate.signers).all(|signers| {
                    signers.count() >= self.config.threshold
                        || signers.iter_validators().all(|signer| is_in_shard_of(signer, sender))
                })
            }
            Message::CheckedShares { shares, route, .. } => shares.iter().all(|(owner, _)| {
                is_in_shard_of(*owner, if *route == ShareRoute::Relayed { shares[0].0 } else { sender })
            }),
            _ => true,
        }
    }

    fn verify(&self, message: Message) -> Result<VerifiedMessage, Rejection> {
        Ok(match message {
            Message::Final { block, proof } => {
                require(self.fetcher.needs_stored_block(proof.block_id.height, self.chain), Unneeded)?;
                require(block.header.compute_hash() == proof.block_id.block_hash, Invalid)?;
                let proof = match block.header.get_epoch() {
                    epoch if epoch < self.config.epoch => {
                        require(self.chain.damage.get_heights().contains(&proof.block_id.height), Unneeded)?;
                        self.verifier.verify_earlier_full(epoch, proof).ok_or(Unneeded)?.ok_or(Invalid)?
                    }
                    _ => self.verify_full(proof)?,
                };
                Message::Final { block: verify_body(block)?, proof }
            }
            Message::Block(block) => {
                require(
                    self.chain.get_tree().lacks_proven_block(&block.header, block.header.compute_hash()),
                    Unneeded,
                )?;
                Message::Block(verify_body(block)?)
            }
            Message::Stripes { proposal, mut stripes, announced, is_repair } => {
                let proposal = self.verify_stripes(Arc::unwrap_or_clone(proposal), &mut stripes)?;
                Message::Stripes { proposal, stripes, announced, is_repair }
            }
            Message::Certificate(certificate) => Message::Certificate(self.verify_certificate(certificate)?),
            Message::Full(proof) => {
                require(self.chain.needs_full(proof.block_id), Unneeded)?;
                Message::Full(self.verify_full(proof)?)
            }
            Message::MergeRequest { preliminary, request } => {
                let id = BlockId::from_statement(&preliminary.statement).ok_or(Invalid)?;
                require(self.chain.needs_shares(id), Unneeded)?;
                Message::MergeRequest { preliminary: self.verify_certificate(preliminary)?, request }
            }
            Message::RecoveryResponse(RecoveryResponse { nonce, certificates, evidence }) => {
                require(self.surveys.is_expecting(nonce), Unneeded)?;
                let certificates = self.verify_certificates(certificates)?;
                Message::RecoveryResponse(RecoveryResponse { nonce, certificates, evidence })
            }
            Message::Survey { step, certificates } => {
                Message::Survey { step, certificates: self.verify_certificates(certificates)? }
            }
            // Its requester admits the response as a message of the witness, after verifying the signature.
            Message::SignedEvidence(evidence) => Message::SignedEvidence(evidence),
            // Likewise, its destination admits the payload as a message of the origin.
            Message::Routed(message) => Message::Routed(message),
            // The aggregation verifies `proof` until the block is confirmed, and does not relay it.
            Message::ProposalConfirmation { header, proof } => {
                Message::ProposalConfirmation { header, proof }
            }
            // Chunks are verified at a limited rate, once the ceremony has reached their height.
            Message::Chunks { batch, hop } => Message::Chunks { batch, hop },
            // The others carry no certificate and no block.
            Message::FinalRequest { from_height, block_count } => {
                Message::FinalRequest { from_height, block_count }
            }
            Message::FinalAcknowledgement { from_height } => Message::FinalAcknowledgement { from_height },
            Message::HeightQuery { height, reason } => Message::HeightQuery { height, reason },
            Message::StoredHeights { first, last } => Message::StoredHeights { first, last },
            Message::StripePause { is_paused } => Message::StripePause { is_paused },
            Message::BlockRequest { block_hash, ancestor_count } => {
                Message::BlockRequest { block_hash, ancestor_count }
            }
            Message::StripeRequest { view, proposer, stripes, is_query } => {
                Message::StripeRequest { view, proposer, stripes, is_query }
            }
            Message::Vote { statement, signature, attempt, is_direct, nonce } => {
                Message::Vote { statement, signature, attempt, is_direct, nonce }
            }
            Message::Nonce { nonce, hop } => Message::Nonce { nonce, hop },
            Message::NoncePath(path) => Message::NoncePath(path),
            Message::BlockEcho { block_hash, is_query } => Message::BlockEcho { block_hash, is_query },
            Message::ResendRequest { statement, is_share } => Message::ResendRequest { statement, is_share },
            Message::Votes(votes) => Message::Votes(votes),
            Message::ExecutionVotes { votes, hop } => Message::ExecutionVotes { votes, hop },
            Message::ProposalSignature(signature) => Message::ProposalSignature(signature),
            Message::Activity(votes) => Message::Activity(votes),

            Message::Probe { sent_at_us } => Message::Probe { sent_at_us },
            Message::ProbeReply { sent_at_us, delays_us, unreached_peers } => {
                Message::ProbeReply { sent_at_us, delays_us, unreached_peers }
            }
            Message::Share { block_id, share, attempt, is_direct } => {
                Message::Share { block_id, share, attempt, is_direct }
            }
            Message::CheckedShares { block_id, shares, route } => {
                Message::CheckedShares { block_id, shares, route }
            }
            Message::HeldShares { block_id, owners } => Message::HeldShares { block_id, owners },
            Message::PartialSum { block_id, attempt, sum } => Message::PartialSum { block_id, attempt, sum },
            // The lanes verify a batch, once they know that it is needed.
            Message::Lane(message) => Message::Lane(message),
            Message::Shutdown => Message::Shutdown,
            Message::DrainAnnouncement => Message::DrainAnnouncement,
            Message::DrainObjection => Message::DrainObjection,
            Message::Endorsement { block_hash } => Message::Endorsement { block_hash },
            Message::MissingSurveys => Message::MissingSurveys,
            Message::Progress(progress) => Message::Progress(progress),
            Message::RecoveryRequest { nonce } => Message::RecoveryRequest { nonce },
            Message::EvidenceRequest(request) => Message::EvidenceRequest(request),
            Message::RouteQuery { nonce } => Message::RouteQuery { nonce },
            Message::Routes { nonce, is_voting, routes } => Message::Routes { nonce, is_voting, routes },
            Message::ClockRequest { nonce } => Message::ClockRequest { nonce },
            Message::ClockResponse { nonce, wall_us } => Message::ClockResponse { nonce, wall_us },
        })
    }

    /// A certificate that is held takes the place of a new one for the same statement.
    fn verify_certificate(&self, certificate: Certificate) -> Result<Verified<Certificate>, Rejection> {
        if let Some(held) = self.chain.get_certificate(&certificate.statement) {
            return Ok(held.clone());
        }
        require(self.chain.needs_certificate(&certificate.statement), Unneeded)?;
        Verified::new(certificate, self.verifier).ok_or(Invalid)
    }

    /// Drops the unneeded ones.
    fn verify_certificates(
        &self,
        certificates: Vec<Certificate>,
    ) -> Result<Vec<Verified<Certificate>>, Rejection> {
        let results = certificates.into_iter().map(|certificate| self.verify_certificate(certificate));
        results.filter(|result| !matches!(result, Err(Unneeded))).collect()
    }

    fn verify_full(&self, proof: FullProof) -> Result<Verified<FullProof>, Rejection> {
        match self.chain.get_certificate(&proof.block_id.to_statement()) {
            Some(preliminary) => self.verifier.verify_full(preliminary, proof.full),
            None => Verified::new(proof, self.verifier),
        }
        .ok_or(Invalid)
    }

    /// A stripe that is held takes the place of a new copy, which is then not hashed.
    fn verify_stripes(
        &self,
        proposal: Proposal,
        stripes: &mut [(u8, Bytes)],
    ) -> Result<Arc<VerifiedProposal>, Rejection> {
        // A correct peer can send a larger one while `max_block_bytes` is being lowered.
        require(proposal.layout.body_bytes as usize <= self.config.parameters.max_block_bytes, Unneeded)?;
        require(stripes.iter().all(|(_, bytes)| bytes.len() == proposal.layout.get_stripe_bytes()), Invalid)?;
        let assembly = self.proposals.get_assembly(&proposal.header);
        let proposal = match assembly {
            Some(assembly) => {
                require(assembly.get_proposal().layout == proposal.layout, Unneeded)?;
                assembly.get_proposal().clone()
            }
            None => Arc::new(self.verify_proposal(proposal)?),
        };
        for (index, bytes) in stripes {
            match assembly.and_then(|assembly| assembly.get_stripe(usize::from(*index))) {
                Some(held) => *bytes = held.clone(),
                None => require(proposal.layout.matches_stripe(usize::from(*index), bytes), Invalid)?,
            }
        }
        Ok(proposal)
    }

    fn verify_proposal(&self, proposal: Proposal) -> Result<VerifiedProposal, Rejection> {
        require(proposal.header.get_view() >= self.proposals.get_first_view(self.chain), Unneeded)?;
        // A new proof may change the schedule. It can do so only once.
        let has_new_proof =
            proposal.proofs.iter().any(|proof| self.chain.needs_certificate(&proof.statement));
        require(has_new_proof || is_scheduled(&proposal.header, self.chain), Unneeded)?;
        let (proposer, digest) =
            (proposal.header.get_proposer(), proposal.compute_digest(&self.config.chain_id));
        let Proposal {
            header,
            metadata,
            layout,
            transits,
            absent,
            evidence,
            execution_certificates,
            signature,
            proofs,
        } = proposal;
        require(self.verifier.verify_digest(proposer, &digest, &signature), Invalid)?;
        let is_valid = self.config.schedule.decode_metadata(&metadata).is_some();
        require(is_valid && header.open_metadata(&metadata).is_ok(), Invalid)?;
        let proofs = self.verify_certificates(proofs)?;
        Ok(Proposal {
            header,
            metadata,
            layout,
            transits,
            absent,
            evidence,
            execution_certificates,
            signature,
            proofs,
        })
    }
}

fn verify_body(BlockParts { header, metadata, body }: BlockParts) -> Result<Arc<Block>, Rejection> {
    Block::from_parts(header, metadata.into(), body.into()).map(Arc::new).map_err(|_| Invalid)
}
