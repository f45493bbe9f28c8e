//! Chooses the combiner through which an entry validator sends chunks to the proposers.

use tiercert_types::ValidatorIndex;

use crate::{
    config::Config,
    overlay::{context::Context, roles::LARGE_SET_SIZE},
};

/// The attempt in which the entry validator is the forwarder itself, which no peer can prevent. Faulty proposers can make
/// all validators repeat at once, and those of a large set would then open too many connections to each proposer.
fn get_direct_attempt(config: &Config) -> usize {
    if config.topology.rule_size < LARGE_SET_SIZE { 1 } else { 2 }
}

/// Returns the forwarder that this validator uses in `attempt`, unless all members are inactive or have failed.
pub fn select_forwarder(attempt: usize, context: &Context) -> Option<ValidatorIndex> {
    let (config, roles) = (&context.config, context.get_current_roles());
    let rank = config.index.as_usize() % config.topology.get_combiner_count() + attempt;
    let combiners = roles.shards[config.shard].combiners.iter().copied();
    let usable = combiners.filter(|&peer| roles.active.contains(peer) && !context.failures.is_avoided(peer));
    usable.cycle().nth(rank).filter(|_| attempt != get_direct_attempt(config))
}
