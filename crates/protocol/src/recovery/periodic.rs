//! Reserves work for one survey of each region in each term, so that a flood of surveys cannot lower the quorum margin.
//!
//! A gatherer pays its recipients for the calls of all its callers, so faulty callers can use up its share of
//! [`Account::Surveys`](crate::budget::Account). A call with a `term` has an account of its own. Only a few role holders
//! may make one, and a gatherer passes `term` on for a fixed number of each one's calls.
//! See `journal/bug-gatherer-pays-for-forged-surveys.md`.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

use super::tree::{Subset, get_period_us};
use crate::{message::Scope, overlay::context::Context};

fn get_term(context: &Context) -> u32 {
    (context.get_cluster_time().wall_us / get_period_us(context)) as u32
}

/// Whether `validator` gets its region's periodic requests of `term`.
fn is_origin(validator: ValidatorIndex, term: u32, context: &Context) -> bool {
    let region = Subset::Region(context.config.topology.get_region(validator));
    region.select_candidates(term as usize, 1, context) == [validator]
}

/// Returns the term for a survey that this validator begins now. A requester's clock may be slightly ahead.
pub fn find_own_term(context: &Context) -> Option<u32> {
    let term = get_term(context);
    [term, term.wrapping_add(1)].into_iter().find(|&term| is_origin(context.config.index, term, context))
}

#[derive(Default)]
pub struct PeriodicCalls {
    /// The reserved calls of the present term and the adjacent ones, by term and caller.
    call_counts: BTreeMap<(u32, ValidatorIndex, Scope), usize>,
}

impl PeriodicCalls {
    /// Returns whether the call of `caller` for `term` is within the reservation, and if so counts it.
    pub fn reserve_call(
        &mut self,
        caller: ValidatorIndex,
        scope: Scope,
        term: u32,
        context: &Context,
    ) -> bool {
        let (config, next_term) = (&context.config, get_term(context).wrapping_add(1));
        let is_adjacent = |term| next_term.wrapping_sub(term) <= 2;
        let max_count = match scope {
            Scope::Validator => return config.is_shard_member(caller),
            Scope::Shard
                if context.get_current_roles().regions[config.region].aggregators.contains(&caller) =>
            {
                config.topology.region_count
            }
            Scope::Region if is_origin(caller, term, context) => 1,
            _ => return false,
        };
        self.call_counts.retain(|&(term, ..), _| is_adjacent(term));
        is_adjacent(term) && {
            let count = self.call_counts.entry((term, caller, scope)).or_default();
            *count += 1;
            *count <= max_count
        }
    }
}
