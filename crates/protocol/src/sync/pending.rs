//! Fetches the certificates and the unstored blocks that the overlay did not deliver.

use tiercert_consensus::Missing;
use tiercert_types::{Bitmap, Hash, Height, Statement, ValidatorIndex, View};

use super::host_tree::select_host_source;
use crate::{
    chain::Chain,
    message::{MAX_ANSWER_BLOCKS, Message, Progress},
    overlay::{backoff::Backoff, context::Context, outbox::Outbox},
    repair_waits::{get_fetch_us, limit_wait_us},
};

/// Paces the requests for one goal. The attempts start anew when the goal changes.
#[derive(Default)]
struct Pull<T> {
    goal: Option<T>,
    retry: Backoff,
}

impl<T: PartialEq> Pull<T> {
    /// Returns the attempt number if `goal` has been outstanding long enough for another request.
    fn poll(
        &mut self,
        goal: Option<T>,
        (first_delay_us, retry_us): (u64, u64),
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<u32> {
        if self.goal != goal {
            *self = Self { goal, retry: Backoff::starting_at(context.get_deadline_us(first_delay_us)) };
        }
        self.goal.as_ref()?;
        self.retry.limit_first_delay(first_delay_us, &outbox.timers);
        self.retry.poll(retry_us, &mut outbox.timers)
    }
}

/// The delays of a pull for something that is known to exist. The first is `half_count` halves of `get_fetch_us`.
fn get_repair_delays_us(half_count: u64, context: &Context) -> (u64, u64) {
    (get_fetch_us(context) * half_count / 2, limit_wait_us(context.get_pull_us(), context))
}

/// Returns a signer of the block's certificate in odd attempts. Every other one is of another region, since those of
/// this region may all be silent.
fn select_holder(block_hash: Hash, attempt: u32, chain: &Chain, context: &Context) -> Option<ValidatorIndex> {
    let (tree, config) = (chain.get_tree(), &context.config);
    let certificates = tree.iter_preliminary().map(|(_, certificate)| certificate).chain(tree.iter_proofs());
    let proof = certificates.filter(|_| attempt % 2 == 1).find(|proof| match proof.statement {
        Statement::Prepare { block_hash: hash, .. } | Statement::Commit { block_hash: hash, .. } => {
            hash == block_hash
        }
        _ => false,
    })?;
    let mut signers = proof.aggregate.signers.clone();
    if attempt % 4 == 3 {
        config.topology.regions[config.region].iter().for_each(|&member| signers.remove(member));
    }
    context.select_signer(&signers)
}

/// What the validator knows of its current view beyond the chain.
#[derive(Clone, Copy)]
pub struct ViewStatus {
    /// Whether the validator waits for the answers of its start, which bring the latest certificates.
    pub is_querying: bool,
    pub has_proposal: bool,
    /// Whether the stripes of a proven block are being pulled.
    pub is_assembling: bool,
    /// The first such block whose stripes are still expected from their relays, at the rate of a slow link.
    pub arriving_height: Option<Height>,
    pub is_link_slow: bool,
    pub proposal_time_us: u64,
    /// What keeps a proposal from being judged.
    pub missing: Option<Missing>,
}

#[derive(Default)]
pub struct PendingFetcher {
    /// The peer that last supplied a new certificate. It is asked first, which passes over failed combiners.
    pub source: Option<ValidatorIndex>,
    /// The last proof that came from another region, with its sender. That peer may be the only bridge of a slow path.
    /// While it is not active, the next proposal takes no detour through it.
    pub remote_source: Option<(View, ValidatorIndex)>,
    view: Pull<(View, bool, bool)>,
    proof: Pull<View>,
    certificates: Pull<(Height, Height)>,
    block: Pull<Hash>,
    /// Doubles while one missing block follows another.
    ancestor_count: u32,
}

impl PendingFetcher {
    fn select_peer(&self, attempt: u32, context: &Context) -> ValidatorIndex {
        let source = self.source.filter(|&source| attempt == 0 && !context.failures.is_avoided(source));
        source.unwrap_or_else(|| context.select_pull_peer(attempt))
    }

    /// Returns a preparer of the block in this region, if `source` is of another region and may lack the block too.
    fn select_local_preparer(
        &self,
        block_hash: Hash,
        chain: &Chain,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let config = &context.config;
        let source = self.source.filter(|&source| !config.is_region_member(source))?;
        let proof = chain.get_tree().iter_proofs().find(|proof| {
            matches!(proof.statement, Statement::Prepare { block_hash: hash, .. } if hash == block_hash)
                && !proof.aggregate.signers.contains(source)
        })?;
        let signers = proof.aggregate.signers.iter_validators();
        let local_signers = signers.filter(|&signer| {
            config.is_region_member(signer) && signer != config.index && !context.failures.is_avoided(signer)
        });
        context.select_signer(&Bitmap::from_indices(config.validator_count, local_signers))
    }

    pub fn pull_certificates(
        &mut self,
        status: ViewStatus,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (view, timeouts, windows) = (chain.get_view(), context.timeouts, chain.get_windows());
        let first_delay_us = match status.has_proposal {
            true => timeouts.hedge_us,
            false if context.is_isolated() => 0,
            false => {
                status.proposal_time_us.saturating_sub(context.now.monotonic_us) + timeouts.pull_us * 3 / 2
            }
        };
        let view_attempt = self.view.poll(
            (!status.is_querying).then_some((view, status.has_proposal, context.is_isolated())),
            (first_delay_us, context.get_pull_us()),
            context,
            outbox,
        );

        let missing_proof =
            [chain.get_missing(), status.missing].into_iter().find_map(|missing| match missing {
                Some(Missing::Proof(view)) if !windows.is_far_behind() => Some(view),
                _ => None,
            });
        let proof_attempt = self.proof.poll(missing_proof, get_repair_delays_us(1, context), context, outbox);

        // Between the three levels, the lowest height that lacks a certificate must keep moving.
        let (preliminary_height, full_height) = (chain.get_preliminary_height(), chain.get_full_height());
        let saved_height = chain.get_highest_saved();
        let goal = if windows.has_backpressure() {
            (full_height, saved_height.min(full_height))
        } else {
            (preliminary_height, preliminary_height)
        };
        let goal = Some(goal).filter(|(_, lowest)| *lowest < windows.get_top_height());
        let certificate_attempt =
            self.certificates.poll(goal, (4 * timeouts.pull_us, context.get_pull_us()), context, outbox);

        if let Some(attempt) = view_attempt.max(proof_attempt).max(certificate_attempt) {
            let has_proposal = status.has_proposal;
            let progress =
                Progress { view, has_proposal, missing_proof, preliminary_height, full_height, saved_height };
            let bridge = self.remote_source.filter(|&(proven_view, peer)| {
                (proven_view + 1, has_proposal, view_attempt) == (view, false, Some(1))
                    && !context.get_current_roles().active.contains(peer)
            });
            let peers = bridge.map(|(_, peer)| peer).into_iter().chain([self.select_peer(attempt, context)]);
            outbox.send(peers, Message::Progress(progress));
            outbox.report_overdue();
        }
    }

    /// Requests the highest final block that is not held, or else a block that the current view needs.
    pub fn pull_blocks(
        &mut self,
        status: ViewStatus,
        is_enabled: bool,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let tree = chain.get_tree();
        let needed = [chain.get_missing(), status.missing].into_iter().filter_map(|missing| match missing {
            Some(Missing::Block(hash)) => Some(hash),
            _ => None,
        });
        let mut hashes = tree.iter_final().rev().map(|id| id.block_hash).chain(needed);
        let missing_hash = is_enabled.then(|| hashes.find(|hash| tree.get_block(hash).is_none())).flatten();
        // Pulled stripes cross a long link once for a region, and a pulled block once for each validator.
        let delays_us = get_repair_delays_us(if status.is_assembling { 6 } else { 1 }, context);
        let attempt = self.block.poll(missing_hash, delays_us, context, outbox);
        match missing_hash.zip(attempt) {
            Some((block_hash, attempt)) => {
                let signer = select_host_source(block_hash, attempt, context).or_else(|| match attempt {
                    0 if !context.is_isolated() => self.select_local_preparer(block_hash, chain, context),
                    _ => select_holder(block_hash, attempt, chain, context),
                });
                let peer = signer.unwrap_or_else(|| self.select_peer(attempt, context));
                outbox
                    .send([peer], Message::BlockRequest { block_hash, ancestor_count: self.ancestor_count });
                self.ancestor_count =
                    if attempt == 0 { (2 * self.ancestor_count + 1).min(MAX_ANSWER_BLOCKS) } else { 0 };
            }
            None if missing_hash.is_none() => self.ancestor_count = 0,
            None => {}
        }
    }
}
