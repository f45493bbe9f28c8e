//! The list of broken promises that the checks add to.

use tiercert_report::results::Violation;

use crate::{history::Observation, time::convert_to_seconds};

const MAX_VIOLATIONS_PER_CHECK: usize = 10;

/// Each check has its own, so that the violations of one cannot displace those of another.
#[derive(Default)]
pub(super) struct Violations(pub Vec<Violation>);

impl Violations {
    pub fn add(&mut self, promise: &str, message: String) {
        if self.0.iter().filter(|other| other.promise == promise).count() < MAX_VIOLATIONS_PER_CHECK {
            self.0.push(Violation { promise: promise.into(), message });
        }
    }
}

pub(super) fn format_time(time_us: i64) -> String {
    format!("{:.3} s", convert_to_seconds(time_us))
}

pub(super) fn describe_observation(observation: &Observation) -> String {
    let Observation { observer, level, validator, time_us, finality } = observation;
    let (height, time) = (finality.header.height, format_time(*time_us));
    format!("height {height} at level {level} (observer {observer}, validator {validator}, {time})")
}
