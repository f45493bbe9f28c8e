//! What follows from a scenario and its hosts alone: where validators and clients run, and whom faults hit.
//!
//! Every host and every later analysis computes the same plan, so hosts need not coordinate.

use std::{
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
};

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_devnet::{ClusterSpec, ValidatorSpec};
use tiercert_types::{Hash, Level};

use crate::{
    error::InputError,
    hosts::Host,
    scenario::{Fault, FaultKind, Role, Rosters, Scenario},
    time::convert_to_us,
};

const OBSERVERS_PER_REGION: usize = 2;
/// The most members of one epoch in its own region, and in each other region, to which an observer fails over.
const LOCAL_ENDPOINT_COUNT: usize = 16;
const REMOTE_ENDPOINT_COUNT: usize = 3;
/// With three groups, the first receives newer proofs twice without ever reaching a quorum.
const MAX_STAGGERED_GROUP_COUNT: usize = 3;

pub(crate) struct Plan {
    pub scenario: Scenario,
    /// Empty for a run on one machine.
    pub hosts: Vec<Host>,
    pub rosters: Rosters,
    /// The validators that each region has in any epoch, ascending.
    pub regions: Vec<Vec<u32>>,
    /// Those of the validators, and then of the followers.
    pub placements: Vec<Placement>,
    /// By node, the validators through which it follows the chain while it is no member. Those of the genesis have none.
    pub upstreams: Vec<Vec<u32>>,
    pub observers: Vec<Observer>,
    /// One for each occurrence of the scenario's faults, followed by the inner cuts of each staggered partition.
    pub faults: Vec<PlannedFault>,
}

#[derive(Clone, Copy)]
pub(crate) struct Placement {
    pub region: usize,
    pub host: usize,
    /// The host that runs the validator's clients. It is in the same region.
    pub client_host: usize,
}

pub(crate) struct Observer {
    pub region: usize,
    pub host: usize,
    /// The validators to follow, in order of preference: those of its own region, then the nearest.
    pub validators: Vec<u32>,
}

#[derive(Clone)]
pub(crate) struct PlannedFault {
    pub spec: Fault,
    /// Whether its targets are expected to catch up once it has ended.
    pub has_catch_up: bool,
    /// `None` stands for the cluster's start.
    pub start_us: Option<i64>,
    pub end_us: Option<i64>,
    /// Empty for a protocol role, which is resolved when the fault starts.
    pub targets: Vec<u32>,
}

impl PlannedFault {
    /// Whether the fault is in force at `time_us`, where `None` stands for the cluster's start.
    pub fn is_active_at(&self, time_us: Option<i64>) -> bool {
        self.start_us <= time_us && (self.end_us.is_none() || time_us < self.end_us)
    }
}

impl Plan {
    pub fn new(scenario: Scenario, hosts: Vec<Host>) -> Result<Self, InputError> {
        let (rosters, mut regions) = (scenario.plan_rosters(), vec![Vec::new(); scenario.regions.len()]);
        (0..).zip(&rosters.regions).for_each(|(node, &region)| regions[region].push(node));
        let mut plan = Self {
            scenario,
            hosts,
            rosters,
            regions,
            placements: vec![],
            upstreams: vec![],
            observers: vec![],
            faults: vec![],
        };
        plan.place_validators()?;
        plan.place_followers();
        plan.select_upstreams();
        plan.draw_observers();
        plan.draw_targets()?;
        plan.split_staggered_partitions();
        Ok(plan)
    }

    pub fn get_host_count(&self) -> usize {
        self.hosts.len().max(1)
    }

    pub fn get_node_count(&self) -> usize {
        self.placements.len()
    }

    pub fn get_placement(&self, validator: u32) -> Placement {
        self.placements[validator as usize]
    }

    pub fn list_host_validators(&self, host: usize) -> Vec<u32> {
        self.iter_validators().filter(|&validator| self.get_placement(validator).host == host).collect()
    }

    /// Iterates over the validators of all epochs.
    pub fn iter_validators(&self) -> Range<u32> {
        0..self.rosters.regions.len() as u32
    }

    /// Iterates over the nodes without keys, of which the archives are the last.
    pub fn iter_followers(&self) -> Range<u32> {
        self.iter_validators().end..self.iter_validators().end + self.scenario.count_keyless_nodes() as u32
    }

    pub fn iter_archives(&self) -> Range<u32> {
        self.iter_followers().end - self.scenario.archives as u32..self.iter_followers().end
    }

    /// Returns the planned members of `epoch` in `region`.
    pub fn list_members(&self, epoch: usize, region: usize) -> Vec<u32> {
        let members = self.rosters.members[epoch].iter().copied();
        members.filter(|&node| self.rosters.regions[node as usize] == region).collect()
    }

    /// Returns the validators and the followers of `host`.
    pub fn list_host_nodes(&self, host: usize) -> Vec<u32> {
        (0..self.placements.len() as u32).filter(|&node| self.get_placement(node).host == host).collect()
    }

    /// Returns the node that serves the subscribers and senders of `validator`: a follower of its region, if there is one.
    pub fn get_serving_node(&self, validator: u32) -> u32 {
        let region = self.get_placement(validator).region;
        let followers = self.iter_followers().start..self.iter_archives().start;
        let mut followers = followers.skip(region).step_by(self.regions.len());
        followers.nth(validator as usize % followers.len().max(1)).unwrap_or(validator)
    }

    /// Returns the validator `step` indices after `validator`, wrapping around within its region.
    pub fn find_neighbor(&self, validator: u32, step: usize) -> u32 {
        let region = &self.regions[self.get_placement(validator).region];
        region[(region.partition_point(|&other| other < validator) + step) % region.len()]
    }

    /// Returns the other regions, nearest first.
    pub fn list_remote_regions(&self, region: usize) -> Vec<usize> {
        let mut others: Vec<usize> = (0..self.regions.len()).filter(|&other| other != region).collect();
        others.sort_by_key(|&other| convert_to_us(self.scenario.get_delay_ms(region, other)));
        others
    }

    /// Returns the one-way delay that a client in `region` must add itself when it uses `validator`.
    pub fn get_client_delay_us(&self, region: usize, validator: u32) -> i64 {
        let other = self.get_placement(validator).region;
        let is_injected = self.scenario.network.inject && other != region;
        if is_injected { convert_to_us(self.scenario.get_delay_ms(region, other) / 1e3) } else { 0 }
    }

    /// Returns those of `targets` that `fault` delays by the whole bound on staleness, so that they cannot be ready. A
    /// follower sends nothing that `slow` delays.
    pub fn list_unready_slow_targets(&self, fault: &Fault, targets: &[u32]) -> Vec<u32> {
        let bound_ms = self.scenario.compute_staleness_bound_us(Level::Preliminary) as u64 / 1000;
        let is_unready =
            |node: &u32| fault.delay_ms >= Some(bound_ms) && self.iter_validators().contains(node);
        targets.iter().copied().filter(is_unready).collect()
    }

    /// Returns a generator that depends only on the scenario's seed, `purpose` and `index`.
    pub fn create_generator(&self, purpose: &str, index: usize) -> ChaCha8Rng {
        let (seed, index) = (self.scenario.seed.to_be_bytes(), (index as u64).to_be_bytes());
        ChaCha8Rng::from_seed(Hash::compute(&[&seed, &index, purpose.as_bytes()]).0)
    }

    fn place_validators(&mut self) -> Result<(), InputError> {
        if let Some(host) = self.hosts.iter().find(|host| self.scenario.find_region(&host.region).is_none()) {
            return Err(InputError(format!("host {}: no region is named {:?}", host.address, host.region)));
        }
        // The nodes that enter one region in one epoch have consecutive indices.
        let epochs = 0..self.rosters.members.len();
        for (epoch, region) in
            epochs.flat_map(|epoch| (0..self.regions.len()).map(move |region| (epoch, region)))
        {
            let mut validators = self.list_members(epoch, region);
            validators.retain(|&node| node as usize >= self.placements.len());
            let name = &self.scenario.regions[region].name;
            let select_hosts = |needs_clients: bool| -> Vec<usize> {
                let is_selected = |host: &Host| host.region == *name && (host.clients || !needs_clients);
                (0..self.get_host_count())
                    .filter(|&host| self.hosts.get(host).is_none_or(is_selected))
                    .collect()
            };
            let (hosts, client_hosts) = (select_hosts(false), select_hosts(true));
            if client_hosts.is_empty() {
                return Err(InputError(format!("region {name:?} needs a host with `clients = true`")));
            }
            for offset in 0..validators.len() {
                let host = hosts[offset * hosts.len() / validators.len()];
                let has_clients = client_hosts.contains(&host);
                let client_host = if has_clients { host } else { client_hosts[offset % client_hosts.len()] };
                self.placements.push(Placement { region, host, client_host });
            }
        }
        Ok(())
    }

    /// Each follower runs beside the clients of its first upstream, which `ClusterSpec::add_followers` selects.
    fn place_followers(&mut self) {
        for offset in 0..self.scenario.count_keyless_nodes() {
            let members = self.list_members(0, offset % self.regions.len());
            let upstream = self.get_placement(members[offset / self.regions.len() % members.len()]);
            self.placements.push(Placement { host: upstream.client_host, ..upstream });
        }
    }

    /// Lets [`ClusterSpec`] select them as it does for the configurations, with the indices of the nodes as their URLs.
    fn select_upstreams(&mut self) {
        let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let validators = self.rosters.regions.iter().map(|region| ValidatorSpec {
            region: region.to_string(),
            peer_address: String::new(),
            listen_address: address,
            api_address: address,
            faults: Default::default(),
            upstreams: Vec::new(),
        });
        let mut spec = ClusterSpec::new(validators.collect());
        let urls = Vec::from_iter((0..self.get_node_count()).map(|node| node.to_string()));
        spec.set_rosters(self.rosters.members.clone(), &urls);
        spec.add_followers(self.iter_followers().map(|_| address), &urls);
        let list_upstreams = |node| {
            spec.iter_followed_urls(node).map(|url| url.parse().expect("each URL is an index")).collect()
        };
        self.upstreams = (0..urls.len() as u32).map(list_upstreams).collect();
    }

    fn draw_observers(&mut self) {
        for index in 0..self.regions.len() * OBSERVERS_PER_REGION {
            let (region, mut generator) =
                (index / OBSERVERS_PER_REGION, self.create_generator("observer", index));
            let mut draw_validators = |epoch: usize, region: usize| {
                let mut validators = self.list_members(epoch, region);
                validators.shuffle(&mut generator);
                validators
            };
            let mut validators = draw_validators(0, region);
            // The first choice is on a client host, and apart from the region's other observer.
            let others = &self.observers[region * OBSERVERS_PER_REGION..];
            let rank_validator = |validator: u32| {
                let Placement { host, client_host, .. } = self.get_placement(validator);
                let is_followed = others.iter().any(|other| other.validators[0] == validator);
                (host != client_host, is_followed, others.iter().any(|other| other.host == host))
            };
            let best_index = (0..validators.len()).min_by_key(|&index| rank_validator(validators[index]));
            validators.swap(0, best_index.expect("every region has a validator"));
            validators.truncate(LOCAL_ENDPOINT_COUNT);
            for other in self.list_remote_regions(region) {
                validators.extend(draw_validators(0, other).into_iter().take(REMOTE_ENDPOINT_COUNT));
            }
            for epoch in 1..self.rosters.members.len() {
                for other in 0..self.regions.len() {
                    let mut members = draw_validators(epoch, other);
                    members.truncate(if other == region {
                        LOCAL_ENDPOINT_COUNT
                    } else {
                        REMOTE_ENDPOINT_COUNT
                    });
                    members.retain(|member| !validators.contains(member));
                    validators.extend(members);
                }
            }
            validators.sort_by_key(|&validator| self.get_placement(validator).region != region);
            let host = self.get_placement(validators[0]).client_host;
            self.observers.push(Observer { region, host, validators });
        }
    }

    fn draw_targets(&mut self) -> Result<(), InputError> {
        let occurrences =
            Vec::from_iter(self.scenario.faults.iter().enumerate().flat_map(|(index, fault)| {
                (0..fault.get_occurrence_count()).map(move |occurrence| (index, occurrence))
            }));
        self.faults =
            occurrences.iter().map(|&(index, occurrence)| self.schedule_fault(index, occurrence)).collect();
        let mut order = Vec::from_iter(occurrences.into_iter().enumerate());
        order.sort_by_key(|&(planned_index, _)| self.faults[planned_index].start_us);
        for (planned_index, (index, occurrence)) in order {
            let Fault { kind, target, .. } = &self.scenario.faults[index];
            if let Some(host) = target.host.filter(|&host| host >= self.get_host_count()) {
                return Err(InputError(format!(
                    "key `faults[{index}].target.host`: there is no host {host}"
                )));
            }
            let region = target.region.as_ref().and_then(|name| self.scenario.find_region(name));
            let mut candidates: Vec<u32> = match target.role {
                None => {
                    self.rosters.list_candidates(target, [self.scenario.followers, self.scenario.archives])
                }
                Some(Role::Observer) => {
                    self.observers.iter().map(|observer| observer.validators[0]).collect()
                }
                Some(_) => continue,
            };
            candidates.dedup();
            candidates.retain(|&validator| {
                let placement = self.get_placement(validator);
                region.is_none_or(|region| region == placement.region)
                    && target.host.is_none_or(|host| host == placement.host)
                    && target.validator.is_none_or(|selected| selected == validator)
            });
            let size = target.get_size(candidates.len(), self.rosters.get_reference_size(target));
            let is_drawn = target.count.is_some() || target.fraction.is_some() || target.role.is_some();
            if kind.halts_process() && is_drawn {
                candidates
                    .retain(|&validator| !self.is_halted_at(validator, self.faults[planned_index].start_us));
            }
            candidates.shuffle(&mut self.create_generator("fault", index));
            let first_index = (occurrence * size).checked_rem(candidates.len()).unwrap_or(0);
            candidates.rotate_left(first_index);
            candidates.truncate(size);
            candidates.sort_unstable();
            self.faults[planned_index].targets = candidates;
        }
        Ok(())
    }

    /// Turns each into nested partitions: of the first group, of the first two, and so on. They start a stagger
    /// apart. The outermost lasts, and the others end from midway on, half a stagger apart.
    fn split_staggered_partitions(&mut self) {
        let mut inner_partitions = Vec::new();
        for fault in self.faults.iter_mut().filter(|fault| fault.spec.kind == FaultKind::StaggeredPartition) {
            let (Some(start_us), Some(end_us)) = (fault.start_us, fault.end_us) else { continue };
            let (stagger_us, target_count) = (convert_to_us(fault.spec.get_stagger_s()), fault.targets.len());
            let group_count = target_count.clamp(1, MAX_STAGGERED_GROUP_COUNT);
            inner_partitions.extend((0..group_count - 1).map(|group| PlannedFault {
                start_us: Some(start_us + group as i64 * stagger_us),
                end_us: Some(start_us.midpoint(end_us) + group as i64 * stagger_us / 2),
                targets: fault.targets[..target_count * (group + 1) / group_count].to_vec(),
                has_catch_up: false,
                ..fault.clone()
            }));
            fault.start_us = Some(start_us + (group_count as i64 - 1) * stagger_us);
        }
        self.faults.extend(inner_partitions);
    }

    fn schedule_fault(&self, index: usize, occurrence: usize) -> PlannedFault {
        let fault = &self.scenario.faults[index];
        let jitter_fraction: f64 = self.create_generator(&format!("jitter {occurrence}"), index).random();
        let jitter_s = jitter_fraction * fault.jitter_s.unwrap_or(0.0);
        let interval_us = self.scenario.block_interval_ms as i64 * 1000;
        let mut start_us = fault.get_start_s(occurrence).map(|start_s| convert_to_us(start_s + jitter_s));
        if fault.target.role == Some(Role::Leader) {
            // Shortly before a slot the previous view is over, and the next proposal is not yet sent.
            let lead_us = (interval_us / 4).min(60_000);
            start_us = start_us.map(|time_us| time_us + (-time_us).rem_euclid(interval_us) - lead_us);
        }
        let origin_us = start_us.unwrap_or(-convert_to_us(self.scenario.warmup_s));
        let end_us = fault.duration_s.map(|duration_s| origin_us + convert_to_us(duration_s));
        let has_catch_up = fault.kind.requires_catch_up() && end_us.is_some();
        PlannedFault { spec: fault.clone(), has_catch_up, start_us, end_us, targets: Vec::new() }
    }

    /// Whether a fault with drawn targets keeps `validator` dead or paused at `time_us`.
    pub fn is_halted_at(&self, validator: u32, time_us: Option<i64>) -> bool {
        self.faults.iter().any(|planned| {
            planned.spec.kind.halts_process()
                && planned.is_active_at(time_us)
                && planned.targets.binary_search(&validator).is_ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_plan(text: &str, hosts: &[(&str, bool)]) -> Result<Plan, InputError> {
        let hosts = hosts.iter().map(|&(region, clients)| Host {
            address: "localhost".into(),
            region: region.into(),
            clients,
            base_port: 8000,
        });
        Plan::new(Scenario::parse(text, &[]).unwrap(), hosts.collect())
    }

    #[test]
    fn regions_are_spread_contiguously_and_clients_stay_on_client_hosts() {
        let hosts = [("a", false), ("b", true), ("c", true), ("a", true), ("c", true)];
        let plan = create_plan("validators = 12", &hosts).unwrap();
        let list_hosts =
            |get_host: fn(&Placement) -> usize| plan.placements.iter().map(get_host).collect::<Vec<_>>();
        assert_eq!(list_hosts(|placement| placement.host), [0, 0, 3, 3, 1, 1, 1, 1, 2, 2, 4, 4]);
        assert_eq!(list_hosts(|placement| placement.client_host), [3, 3, 3, 3, 1, 1, 1, 1, 2, 2, 4, 4]);
        let mut observer_hosts: Vec<_> = plan.observers.iter().map(|observer| observer.host).collect();
        observer_hosts.sort_unstable();
        assert_eq!(observer_hosts, [1, 1, 2, 3, 3, 4]);
        assert!(create_plan("validators = 12", &hosts[..3]).err().unwrap().0.contains("region \"a\""));
    }

    #[test]
    fn process_faults_draw_validators_that_are_up() {
        let text = r#"validators = 10
            faults = [
                { kind = "pause", target.fraction = 1.0, at_s = 2 },
                { kind = "kill", target.count = "f", duration_s = 15 },
                { kind = "wipe_disk", target.count = 3, at_s = 6 },
            ]"#;
        let plan = create_plan(text, &[]).unwrap();
        let [paused, killed, wiped] = [0, 1, 2].map(|index| &plan.faults[index].targets);
        assert_eq!((paused.len(), killed.len(), wiped), (7, 3, killed));
        assert!(paused.iter().all(|validator| !killed.contains(validator)));
    }

    #[test]
    fn repeated_fault_reaches_every_validator_once_at_times_drawn_from_the_seed() {
        let list_faults = |seed: u64| {
            let fault = "kind = 'stop', target.fraction = 0.1, at_s = 1, duration_s = 2, jitter_s = 0.5";
            let text = format!(
                "validators = 50\nseed = {seed}\nfaults = [{{ {fault}, repeat = {{ count = 10, interval_s = 3 }} }}]"
            );
            create_plan(&text, &[]).unwrap().faults
        };
        let mut targets = Vec::from_iter(list_faults(1).into_iter().flat_map(|fault| fault.targets));
        targets.sort_unstable();
        assert_eq!(targets, Vec::from_iter(0..50));
        for ((fault, other), earliest_us) in
            list_faults(1).iter().zip(list_faults(2)).zip((1_000_000..).step_by(3_000_000))
        {
            let start_us = fault.start_us.unwrap();
            assert!(
                (earliest_us..earliest_us + 500_000).contains(&start_us) && fault.start_us != other.start_us
            );
            assert_eq!(fault.end_us, Some(start_us + 2_000_000));
        }
    }

    #[test]
    fn staggered_partition_cuts_off_its_groups_in_turn_and_then_joins_them() {
        let text = r#"validators = 19
            faults = [{ kind = "staggered_partition", target.count = 6, at_s = 1, duration_s = 16 }]"#;
        let faults = create_plan(text, &[]).unwrap().faults;
        let expected = [(5, 17, 6), (1, 9, 2), (3, 10, 4)];
        assert_eq!(faults.len(), expected.len());
        for (fault, (start_s, end_s, target_count)) in faults.iter().zip(expected) {
            assert_eq!((fault.start_us, fault.end_us), (Some(start_s * 1_000_000), Some(end_s * 1_000_000)));
            assert_eq!(fault.targets, faults[0].targets[..target_count]);
        }
    }
}
