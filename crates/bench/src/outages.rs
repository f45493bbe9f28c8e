//! When the cluster, or one validator, had no quorum in a recorded run.

use crate::{
    connectivity::{Connectivity, Effect, Reachability},
    history::Event,
    recording::Recording,
    scenario::FaultKind,
    time::convert_to_us,
};

/// A block whose slot is this far into an outage cannot have had a vote before it, even on an early clock.
const IN_FLIGHT_MARGIN_US: i64 = 250_000;

#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub start_us: i64,
    pub end_us: Option<i64>,
}

impl Span {
    pub fn contains(&self, time_us: i64) -> bool {
        self.start_us <= time_us && self.end_us.is_none_or(|end_us| time_us < end_us)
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

    /// Also counts as halted each validator that may have been unable to vote correctly.
    pub fn from_possible_faults(recording: &Recording) -> Self {
        let mut disruptions = list_certain_disruptions(recording);
        for (index, fault) in recording.get_faults() {
            let end_us = match &fault.spec {
                spec if spec.kind.loses_data() => recording.find_catch_up_us(*index, &fault.targets),
                spec if spec.may_prevent_votes() => fault.end_us,
                _ => continue,
            };
            let span = Span { start_us: fault.start_us.unwrap_or(recording.get_start_us()), end_us };
            disruptions.push(Disruption { effect: Effect::Halt, span, targets: fault.targets.clone() });
        }
        for host in (0..recording.plan.get_host_count()).filter(|&host| !recording.is_complete(host)) {
            let span = Span { start_us: recording.get_start_us(), end_us: None };
            let targets = recording.plan.list_host_validators(host);
            disruptions.push(Disruption { effect: Effect::Halt, span, targets });
        }
        Self::new(recording, &disruptions)
    }

    fn new(recording: &Recording, disruptions: &[Disruption]) -> Self {
        let changes = disruptions.iter().flat_map(|other| [Some(other.span.start_us), other.span.end_us]);
        let mut times = Vec::from_iter(changes.flatten().chain([recording.get_start_us()]));
        times.sort_unstable();
        times.dedup();
        let phases = times.into_iter().map(|time_us| {
            let active = disruptions.iter().filter(|disruption| disruption.span.contains(time_us));
            let effects = active.map(|disruption| (disruption.effect, &disruption.targets[..]));
            (time_us, Connectivity::compute(recording.plan.scenario.validators, effects))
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

fn list_certain_disruptions(recording: &Recording) -> Vec<Disruption> {
    let mut disruptions = Vec::new();
    // The targets of a `stop` take part until they have exited.
    for (_, fault) in recording.get_faults().iter().filter(|(_, fault)| fault.spec.kind != FaultKind::Stop) {
        let span =
            Span { start_us: fault.start_us.unwrap_or(recording.get_start_us()), end_us: fault.end_us };
        let effect = Effect::from_fault(&fault.spec);
        disruptions.extend(effect.map(|effect| Disruption { effect, span, targets: fault.targets.clone() }));
    }
    // A later harness process may have restarted the validators of an unfinished history.
    let finished = recording.histories.iter().filter(|history| history.is_finished());
    for event in finished.flat_map(|history| &history.events) {
        let (validator, start_us) = match *event {
            Event::Exit(ref exit) => (exit.validator, convert_to_us(exit.time_s)),
            Event::Shutdown { validator, time_us } => (validator, time_us),
            _ => continue,
        };
        let span = Span { start_us, end_us: recording.find_restart_us(validator, start_us) };
        disruptions.push(Disruption { effect: Effect::Halt, span, targets: vec![validator] });
    }
    disruptions
}
