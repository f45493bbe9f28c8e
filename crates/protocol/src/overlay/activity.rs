//! Which validators vote promptly, from their signatures.
//!
//! A certificate lists only the fastest t voters. So each aggregator adds up the commit votes of its region that
//! came in time, and sends that aggregate to the next proposers, which verify it.
//! No aggregator can claim a vote that was not cast.
//!
//! A region in which most validators are stopped or drained has no such aggregate. If few or none of it are active, its
//! roles go to validators that may not reach the proposers. Its other voters then send the proposers a vote of their own, as a *claim*.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use tiercert_consensus::BlockId;
use tiercert_types::{Aggregate, Bitmap, Certificate, Height, Statement, ValidatorIndex, View};

use super::{context::Context, outbox::Outbox};
use crate::{chain::Chain, keys::Verifier};

/// A validator counts as prompt for an aggregator if it was so at one of this many heights.
const MEMORY_HEIGHTS: usize = 3;
/// The number of views for which an aggregate is kept.
const MEMORY_VIEWS: u64 = 5;

struct Part {
    arrival_us: u64,
    shard: usize,
    sender: ValidatorIndex,
    votes: Aggregate,
}

/// The shard aggregates for one block, in order of arrival.
struct Collection {
    close_at_us: u64,
    parts: Vec<Part>,
}

/// An aggregator that is new or cut off hears only some shards, and must not count as a witness against the others.
fn is_representative(signer_count: usize, region: usize, context: &Context) -> bool {
    2 * signer_count > context.config.topology.regions[region].len()
}

pub fn is_region_inactive(region: usize, context: &Context) -> bool {
    // The roles of a region go to its active members first.
    let roles = context.get_current_roles();
    !roles.active.contains(roles.regions[region].aggregators[0])
}

/// Whether `validator` is inactive, and the roles of its region are left to a minority that has no standby aggregator.
pub fn is_claim_needed(validator: ValidatorIndex, context: &Context) -> bool {
    let (topology, roles) = (&context.config.topology, context.get_current_roles());
    let members = &topology.regions[topology.get_region(validator)];
    let count_active = || members.iter().filter(|&&member| roles.active.contains(member)).count();
    !roles.active.contains(validator) && count_active() <= topology.redundancy.min((members.len() - 1) / 2)
}

/// Returns the largest of `parts` of each shard.
fn select_largest<'a>(parts: impl Iterator<Item = &'a Part>) -> Vec<&'a Part> {
    let mut largest = BTreeMap::<usize, &Part>::new();
    for part in parts {
        let held = largest.entry(part.shard).or_insert(part);
        if part.votes.signers.count() > held.votes.signers.count() {
            *held = part;
        }
    }
    largest.into_values().collect()
}

/// Returns the prompt votes among the `parts` of one region. They came soon after half of all, and the limit widens
/// when even that half was spread out, as on overloaded hosts.
fn select_prompt<'a>(parts: &[&'a Part], min_margin_us: u64) -> Vec<&'a Part> {
    let count_votes = |length: usize| {
        select_largest(parts[..length].iter().copied())
            .iter()
            .map(|part| part.votes.signers.count())
            .sum::<usize>()
    };
    let (lengths, total_count) = (Vec::from_iter(1..=parts.len()), count_votes(parts.len()));
    let find_arrival_us = |divisor: usize| {
        let part = parts.get(lengths.partition_point(|&length| divisor * count_votes(length) < total_count));
        part.map_or(0, |part| part.arrival_us)
    };
    let (early_us, median_us) = (find_arrival_us(8), find_arrival_us(2));
    let limit_us = median_us + min_margin_us.max(3 * (median_us - early_us));
    select_largest(parts.iter().copied().filter(|part| part.arrival_us <= limit_us))
}

pub struct Activity {
    verifier: Verifier,
    collections: BTreeMap<BlockId, Collection>,
    closed_height: Height,
    /// The verified aggregates of each aggregator with their views of arrival, the latest first.
    received: BTreeMap<ValidatorIndex, VecDeque<(View, Certificate)>>,
    /// The verified claims, with their views of arrival.
    claims: BTreeMap<ValidatorIndex, (View, Certificate)>,
    /// The validators that have announced their exit, with the view of the latest announcement.
    shutdowns: BTreeMap<ValidatorIndex, View>,
}

impl Activity {
    pub fn new(verifier: Verifier) -> Self {
        let (collections, closed_height, received, claims, shutdowns) = Default::default();
        Self { verifier, collections, closed_height, received, claims, shutdowns }
    }

    /// The votes of the region are due one timeout after this validator's own, which no peer can hasten.
    pub fn observe_own_vote(&mut self, statement: &Statement, context: &Context) {
        if let Some(id) = BlockId::from_statement(statement).filter(|id| id.height > self.closed_height) {
            let close_at_us = context.get_deadline_us(context.timeouts.hedge_us);
            let collection =
                self.collections.entry(id).or_insert(Collection { close_at_us, parts: Vec::new() });
            collection.close_at_us = collection.close_at_us.min(close_at_us);
        }
    }

    /// Notes the aggregate of a shard that its member `sender` sent.
    pub fn record_votes(
        &mut self,
        sender: ValidatorIndex,
        votes: &Certificate,
        chain: &Chain,
        context: &Context,
    ) {
        let Some(id) = BlockId::from_statement(&votes.statement).filter(|id| id.height > self.closed_height)
        else {
            return;
        };
        let is_held = || chain.get_block(&id.block_hash).is_some_and(|block| BlockId::new(block) == id);
        let collection = match self.collections.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) if is_held() => entry.insert(Collection {
                close_at_us: context.get_deadline_us(context.timeouts.view_us),
                parts: Vec::new(),
            }),
            Entry::Vacant(_) => return,
        };
        let previous = collection.parts.iter().rfind(|part| part.sender == sender);
        if previous.is_none_or(|part| part.votes.signers.count() < votes.aggregate.signers.count()) {
            let (arrival_us, shard) = (context.now.monotonic_us, context.config.topology.get_shard(sender));
            collection.parts.push(Part { arrival_us, shard, sender, votes: votes.aggregate.clone() });
        }
    }

    /// Returns the prompt votes for a block, once all are due.
    pub fn poll(&mut self, context: &Context, outbox: &mut Outbox) -> Option<Certificate> {
        let (id, Collection { parts, .. }) = self
            .collections
            .extract_if(.., |_, collection| outbox.timers.poll(collection.close_at_us))
            .next()?;
        self.closed_height = self.closed_height.max(id.height);
        outbox.timers.start(0);
        // A forged part would hide the real one of its shard.
        let usable: Vec<_> =
            parts.iter().filter(|part| !context.failures.is_suspected(part.sender)).collect();
        let (prompt, statement) = (select_prompt(&usable, 2 * context.timeouts.local_us), id.to_statement());
        let votes: Vec<_> = prompt.iter().map(|part| &part.votes).collect();
        let signer_count = votes.iter().map(|votes| votes.signers.count()).sum();
        let sum = is_representative(signer_count, context.config.region, context)
            .then(|| self.verifier.aggregate(&statement, &votes))?;
        sum.invalid_parts.iter().for_each(|&part| outbox.blame_relay(prompt[part].sender));
        Some(Certificate { statement, aggregate: sum.aggregate? })
    }

    /// Takes the prompt `votes` that the aggregator `sender` has added up, at most once for each height.
    pub fn handle_votes(
        &mut self,
        sender: ValidatorIndex,
        votes: Certificate,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let get_height = |votes: &Certificate| BlockId::from_statement(&votes.statement).map(|id| id.height);
        self.prune(chain.get_view());
        let previous = self.received.get(&sender).and_then(|received| get_height(&received.front()?.1));
        let latest_height = chain.get_latest().block.header.get_height();
        let recent = latest_height.saturating_sub(MEMORY_VIEWS)..=latest_height + 1;
        if get_height(&votes).is_none_or(|height| Some(height) <= previous || !recent.contains(&height))
            || !is_representative(
                votes.aggregate.signers.count(),
                context.config.topology.get_region(sender),
                context,
            )
        {
            return;
        }
        if !self.iter_votes().any(|held| *held == votes) && !self.verifier.verify_votes(&votes) {
            return outbox.blame_relay(sender);
        }
        let received = self.received.entry(sender).or_default();
        received.truncate(MEMORY_HEIGHTS - 1);
        received.push_front((chain.get_view(), votes));
    }

    /// Takes the `vote` of `sender`, for which [`is_claim_needed`] holds. The first few claims suffice for its roles.
    pub fn handle_claim(
        &mut self,
        sender: ValidatorIndex,
        vote: Certificate,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let topology = &context.config.topology;
        let claimants =
            self.claims.keys().filter(|&&other| topology.get_region(other) == topology.get_region(sender));
        if claimants.count() >= topology.redundancy || self.claims.contains_key(&sender) {
            return;
        }
        if !self.verifier.verify_votes(&vote) {
            return outbox.blame_relay(sender);
        }
        self.shutdowns.remove(&sender);
        self.claims.insert(sender, (chain.get_view(), vote));
    }

    pub fn record_shutdown(&mut self, sender: ValidatorIndex, view: View) {
        self.shutdowns.insert(sender, view);
    }

    pub fn prune(&mut self, view: View) {
        self.shutdowns.retain(|_, arrival_view| *arrival_view + MEMORY_VIEWS >= view);
        self.claims.retain(|_, (arrival_view, _)| *arrival_view + MEMORY_VIEWS >= view);
        self.received.retain(|_, received| {
            received.retain(|(arrival_view, _)| *arrival_view + MEMORY_VIEWS >= view);
            !received.is_empty()
        });
    }

    /// Iterates over the verified aggregates.
    pub fn iter_votes(&self) -> impl Iterator<Item = &Certificate> {
        self.received.values().flatten().chain(self.claims.values()).map(|(_, votes)| votes)
    }

    /// Returns the validators that at least half of their region's reporting aggregators found prompt. Without any
    /// such report, the latest certificates tell for the shards that they include, and `fallback` for the others.
    pub fn find_prompt(&self, fallback: &Bitmap, chain: &Chain, context: &Context) -> Bitmap {
        let (topology, mut signers) = (&context.config.topology, Bitmap::new(context.config.validator_count));
        let certificates = chain.get_tree().iter_proofs().cloned().chain(chain.iter_preliminary());
        certificates.for_each(|certificate| signers.union_with(&certificate.aggregate.signers));
        let prompt = topology.shards.iter().flat_map(|shard| {
            let witnesses =
                self.received.iter().filter(|(sender, _)| topology.get_region(**sender) == shard.region);
            let witnesses: Vec<_> = witnesses.collect();
            let listed = if shard.members.iter().any(|&member| signers.contains(member)) {
                &signers
            } else {
                fallback
            };
            shard.members.iter().copied().filter(move |&member| {
                let others = witnesses.iter().filter(|(sender, _)| **sender != member);
                let agreeing = others.clone().filter(|(_, received)| {
                    received.iter().any(|(_, votes)| votes.aggregate.signers.contains(member))
                });
                match others.count() {
                    // The only validator of a region has no other witness, and a certificate may never need it.
                    0 if topology.regions[shard.region].len() == 1 && !witnesses.is_empty() => true,
                    0 => listed.contains(member) || self.claims.contains_key(&member),
                    count => 2 * agreeing.count() >= count,
                }
            })
        });
        Bitmap::from_indices(
            topology.validator_count,
            prompt.filter(|member| !self.shutdowns.contains_key(member)),
        )
    }
}
