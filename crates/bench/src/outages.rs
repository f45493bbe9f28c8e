//! When the cluster, or one validator, had no quorum in a recorded run.

use std::ops::Range;

use crate::{
    connectivity::{Connectivity, Effect, MAX_CLOCK_ERROR_US, Reachability},
    history::{Event, History},
    plan::PlannedFault,
    recording::Recording,
    scenario::{Direction, FaultKind},
    time::convert_to_us,
};

/// A block whose slot is this far into an outage cannot have had a vote before it, even on an early clock.
const IN_FLIGHT_MARGIN_US: i64 = 250_000;
/// Above either limit, the few hops of a block and their repetitions can take as long as a halt.
const MAX_USABLE_LOSS_PERCENT: f64 = 10.0;
const MAX_USABLE_EXTRA_DELAY_MS: f64 = 1000.0;

#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub start_us: i64,
    pub end_us: Option<i64>,
}

impl Span {
    pub fn contains(&self, time_us: i64) -> bool {
        self.start_us <= time_us && self.end_us.is_none_or(|end_us| time_us < end_us)
    }

    pub fn shorten_end(self, margin_us: i64) -> Self {
        Self { end_us: self.end_us.map(|end_us| end_us.saturating_sub(margin_us)), ..self }
    }

    pub fn overlaps(&self, times_us: &Range<i64>) -> bool {
        self.start_us < times_us.end && self.end_us.is_none_or(|end_us| times_us.start < end_us)
    }

    /// Whether a block with this slot time can only become final after this outage.
    pub fn precedes_slot(&self, slot_time_us: i64) -> bool {
        slot_time_us > self.start_us.saturating_add(IN_FLIGHT_MARGIN_US)
    }
}

struct Disruption {
    effect: Effect,
    span: Span,
    targets: Vec<u32>,
}

/// The connectivity from each time at which it may have changed, in order.
pub(crate) struct Phases(Vec<(i64, Connectivity)>);

impl Phases {
    /// Applies what certainly happened: the injected faults, and the exits of validators.
    pub fn from_certain_faults(recording: &Recording) -> Self {
        Self::new(recording, &list_certain_disruptions(recording))
    }

    /// Also counts as halted each node whose injected clock error or delay entitles it to refuse requests.
    pub fn from_service_faults(recording: &Recording) -> Self {
        let mut disruptions = list_certain_disruptions(recording);
        for (_, fault) in recording.get_fault_parts() {
            let targets = match fault.spec.offset_ms {
                Some(offset_ms) if offset_ms.abs() * 1000 > MAX_CLOCK_ERROR_US => fault.targets.clone(),
                _ => recording.plan.list_unready_slow_targets(&fault.spec, &fault.targets),
            };
            if !targets.is_empty() {
                let span = Span {
                    start_us: fault.start_us.unwrap_or(recording.get_start_us()),
                    end_us: fault.end_us,
                };
                disruptions.push(Disruption { effect: Effect::Halt, span, targets });
            }
        }
        Self::new(recording, &disruptions)
    }

    /// Also counts as halted each validator that may have been unable to vote correctly, and as cut each link that
    /// may have been.
    pub fn from_possible_faults(recording: &Recording) -> Self {
        let (plan, mut disruptions) = (&recording.plan, list_certain_disruptions(recording));
        let mut add_halt =
            |span, targets| disruptions.push(Disruption { effect: Effect::Halt, span, targets });
        for (index, fault) in recording.get_fault_parts() {
            let end_us = match &fault.spec {
                spec if spec.kind.loses_data() => recording.find_catch_up_us(*index, &fault.targets),
                spec if spec.may_prevent_votes() => fault.end_us,
                _ => continue,
            };
            add_halt(
                Span { start_us: fault.start_us.unwrap_or(recording.get_start_us()), end_us },
                fault.targets.clone(),
            );
        }
        // The validators of an incomplete host are known to have run only for as long as its first process.
        for host in (0..plan.get_host_count()).filter(|&host| !recording.is_complete(host)) {
            let histories = recording.histories.iter();
            let first =
                histories.filter(|history| history.header.host == host && !history.header.has_joined_late);
            let start_us =
                first.filter_map(History::find_last_time_us).min().unwrap_or(recording.get_start_us());
            add_halt(Span { start_us, end_us: None }, plan.list_host_validators(host));
        }
        for pause in recording.iter_pauses().filter(|_| plan.scenario.network.is_emulated()) {
            add_halt(
                Span { start_us: pause.start, end_us: Some(pause.end) },
                plan.iter_validators().collect(),
            );
        }
        let unfinished = recording.histories.iter().filter(|history| !history.is_finished());
        disruptions.extend(unfinished.flat_map(|history| iter_exits(recording, history)));
        let partitions = recording.get_partial_partitions().iter();
        disruptions.extend(partitions.filter_map(|fault| describe_fault(recording, fault)));
        disruptions.extend(list_unusable_links(recording));
        Self::new(recording, &disruptions)
    }

    fn new(recording: &Recording, disruptions: &[Disruption]) -> Self {
        let changes = disruptions.iter().flat_map(|other| [Some(other.span.start_us), other.span.end_us]);
        let mut times = Vec::from_iter(changes.flatten().chain([recording.get_start_us()]));
        times.extend(
            recording.get_epoch_starts().iter().map(|&(start_us, _)| start_us.max(recording.get_start_us())),
        );
        times.sort_unstable();
        times.dedup();
        let phases = times.into_iter().map(|time_us| {
            let active = disruptions.iter().filter(|disruption| disruption.span.contains(time_us));
            let effects = active.map(|disruption| (disruption.effect, &disruption.targets[..]));
            let (plan, set) = (&recording.plan, recording.get_set_at(time_us));
            let mut connectivity = Connectivity::compute(plan.get_node_count(), set, effects);
            connectivity.exclude_nodes_without_upstream(&plan.upstreams, set);
            (time_us, connectivity)
        });
        Self(phases.collect())
    }

    pub fn list_outages(&self) -> Vec<Span> {
        self.list_spans(|connectivity| !connectivity.has_quorum)
    }

    pub fn list_quorum_spans(&self) -> Vec<Span> {
        self.list_spans(|connectivity| connectivity.has_quorum)
    }

    pub fn list_cut_off_spans(&self, validator: u32) -> Vec<Span> {
        self.list_spans(|connectivity| {
            connectivity.reachabilities.get(validator as usize) == Some(&Reachability::CutOff)
        })
    }

    pub fn list_quorum_side_spans(&self, node: u32) -> Vec<Span> {
        self.list_spans(|connectivity| connectivity.quorum_side_flags[node as usize])
    }

    /// Returns the spans in which `validator` is cut off or halted.
    pub fn list_disconnected_spans(&self, validator: u32) -> Vec<Span> {
        self.list_spans(|connectivity| {
            connectivity.reachabilities.get(validator as usize) != Some(&Reachability::Connected)
        })
    }

    fn list_spans(&self, is_selected: impl Fn(&Connectivity) -> bool) -> Vec<Span> {
        let mut spans: Vec<Span> = Vec::new();
        for (time_us, connectivity) in &self.0 {
            match (spans.last_mut().filter(|span| span.end_us.is_none()), is_selected(connectivity)) {
                (Some(span), false) => span.end_us = Some(*time_us),
                (None, true) => spans.push(Span { start_us: *time_us, end_us: None }),
                _ => {}
            }
        }
        spans
    }
}

fn describe_fault(recording: &Recording, fault: &PlannedFault) -> Option<Disruption> {
    let span = Span { start_us: fault.start_us.unwrap_or(recording.get_start_us()), end_us: fault.end_us };
    Some(Disruption { effect: Effect::from_fault(&fault.spec)?, span, targets: fault.targets.clone() })
}

fn iter_exits(recording: &Recording, history: &History) -> impl Iterator<Item = Disruption> {
    history.events.iter().filter_map(|event| {
        let (validator, start_us) = match *event {
            Event::Exit(ref exit) => (exit.validator, convert_to_us(exit.time_s)),
            Event::Shutdown { validator, time_us } => (validator, time_us),
            _ => return None,
        };
        let span = Span { start_us, end_us: recording.find_restart_us(validator, start_us) };
        Some(Disruption { effect: Effect::Halt, span, targets: vec![validator] })
    })
}

fn list_certain_disruptions(recording: &Recording) -> Vec<Disruption> {
    // The targets of a `stop` take part until they have exited.
    let faults = recording.get_fault_parts().iter().filter(|(index, fault)| {
        fault.spec.kind != FaultKind::Stop && !recording.is_inconsistent_partition(*index)
    });
    // A later harness process may have restarted the validators of an unfinished history.
    let finished = recording.histories.iter().filter(|history| history.is_finished());
    let exits = finished.flat_map(|history| iter_exits(recording, history));
    faults.filter_map(|(_, fault)| describe_fault(recording, fault)).chain(exits).collect()
}

/// Returns a partition around each region and those that it reaches, while an emulated link is too lossy or slow.
fn list_unusable_links(recording: &Recording) -> Vec<Disruption> {
    let (plan, scenario, mut disruptions) = (&recording.plan, &recording.plan.scenario, Vec::new());
    if !scenario.network.is_emulated() {
        return disruptions;
    }
    let times_s = Vec::from_iter(scenario.network.list_change_times_s().into_iter().map(Some));
    for (&start_s, &end_s) in [None].iter().chain(&times_s).zip(times_s.iter().chain(&[None])) {
        let is_usable = |regions: [usize; 2]| {
            let mut changes = scenario.iter_network_changes(regions, start_s);
            let loss_percent = changes.clone().find_map(|change| change.loss_percent);
            regions[0] == regions[1]
                || (loss_percent.or(scenario.network.loss_percent) <= Some(MAX_USABLE_LOSS_PERCENT)
                    && changes.find_map(|change| change.extra_delay_ms) <= Some(MAX_USABLE_EXTRA_DELAY_MS))
        };
        let span = Span {
            start_us: start_s.map_or(recording.get_start_us(), convert_to_us),
            end_us: end_s.map(convert_to_us),
        };
        for region in 0..plan.regions.len() {
            let reached = (0..plan.regions.len()).filter(|&other| is_usable([region, other]));
            let targets = Vec::from_iter(reached.flat_map(|other| plan.regions[other].clone()));
            if targets.len() < plan.iter_validators().len() {
                disruptions.push(Disruption { effect: Effect::Partition(Direction::Both), span, targets });
            }
        }
    }
    disruptions
}
