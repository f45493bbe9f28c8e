//! The hops of votes and shares, each with its candidates in the order in which senders try them.

use tiercert_types::ValidatorIndex;

use super::{
    context::Context,
    roles::{Roles, STANDBY_COUNT},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    Combiner,
    Aggregators {
        region: usize,
    },
    Checker,
    /// The groups of shares take the working mergers of `region` in turn, and likewise its standby ones.
    Merger {
        region: usize,
        group: usize,
    },
    Coordinator {
        region: usize,
    },
    /// To the only combiner of the `serial` baseline: the active validator with the lowest index.
    Serial,
}

impl Route {
    /// Returns the candidates in the order that the senders of this hop share, and how many of them a sender uses at once.
    pub fn list_common_candidates(self, roles: &Roles, context: &Context) -> (Vec<ValidatorIndex>, usize) {
        let config = &context.config;
        match self {
            Self::Combiner => {
                (roles.shards[config.shard].combiners.clone(), config.topology.get_combiner_count())
            }
            Self::Aggregators { region } => {
                let candidates = roles.regions[region].aggregators.clone();
                // A standby aggregator cannot know which candidates the other regions have replaced.
                let is_standby = region != config.region && !roles.is_aggregator(config.index);
                let count = if is_standby { candidates.len() } else { config.topology.redundancy };
                (candidates, count)
            }
            Self::Serial => (roles.active.iter_validators().take(1).collect(), 1),
            Self::Checker => (roles.get_checkers(config.index), 1),
            Self::Merger { region, group } => {
                let mut candidates = roles.regions[region].mergers.clone();
                let working_count = candidates.len().min(config.topology.max_working_merger_count);
                let (working, standby) = candidates.split_at_mut(working_count);
                working.rotate_left(group % working_count);
                standby.rotate_left((group / working_count + group) % standby.len().max(1));
                candidates[1..].rotate_left(working_count - 1);
                (candidates, 1)
            }
            Self::Coordinator { region } => {
                // The working aggregators are the busiest candidates.
                let mut candidates = roles.regions[region].aggregators.clone();
                candidates.reverse();
                let others = (0..roles.regions.len()).filter(|&other| other != region);
                candidates.extend(others.map(|other| roles.get_coordinator(other)));
                (candidates, 1)
            }
        }
    }

    /// Like [`Self::list_common_candidates`]. Within its region, the sender itself follows the standby candidates.
    pub fn list_candidates(self, roles: &Roles, context: &Context) -> (Vec<ValidatorIndex>, usize) {
        let (config, (mut candidates, count)) =
            (&context.config, self.list_common_candidates(roles, context));
        let rank = candidates.len().min(STANDBY_COUNT + 1);
        if !matches!(self, Self::Serial | Self::Coordinator { .. })
            && config.is_region_member(candidates[0])
            && !candidates[..rank].contains(&config.index)
        {
            candidates.retain(|&peer| peer != config.index);
            candidates.insert(rank, config.index);
        }
        (candidates, count)
    }

    /// Returns the candidates up to the last one that this validator uses, and up to `standby_count` further ones.
    pub fn list_peers(self, standby_count: usize, roles: &Roles, context: &Context) -> Vec<ValidatorIndex> {
        let (mut candidates, count) = self.list_candidates(roles, context);
        let holders = context.select(&candidates, 0, count);
        let used_count =
            candidates.iter().rposition(|peer| holders.contains(peer)).map_or(0, |last| last + 1);
        candidates.truncate(used_count.max(count + standby_count));
        candidates
    }
}

/// The routes on which a checker sends the shares of `group`.
pub fn iter_merger_routes(group: usize, context: &Context) -> impl Iterator<Item = Route> {
    let (topology, own_region) = (&context.config.topology, context.config.region);
    let regions =
        (0..topology.region_count).filter(move |&region| !topology.is_merge_global || region == own_region);
    regions.map(move |region| Route::Merger { region, group })
}

/// The routes on which this validator sends, in the roles that it has or that failures have left to it.
pub fn list_own_routes(roles: &Roles, context: &Context) -> Vec<Route> {
    let (config, mut routes) = (&context.config, vec![Route::Combiner, Route::Checker]);
    let (index, regions) = (config.index, 0..config.topology.region_count);
    let is_holder = |route: Route| route.list_peers(0, roles, context).contains(&index);
    if is_holder(Route::Combiner) {
        routes.push(Route::Aggregators { region: config.region });
    }
    if roles.get_aggregator_rank(index).is_some() || context.is_isolated() {
        routes.extend(regions.clone().map(|region| Route::Aggregators { region }));
    }
    if is_holder(Route::Checker) {
        routes.extend(iter_merger_routes(config.topology.get_group(index), context));
    }
    if let Some(rank) = roles.get_merger_rank(index) {
        let others = regions.filter(|&region| region != config.region);
        routes.extend(others.map(|region| Route::Merger { region, group: rank }));
    }
    routes.extend(roles.list_served_regions(index).into_iter().map(|region| Route::Coordinator { region }));
    routes
}
