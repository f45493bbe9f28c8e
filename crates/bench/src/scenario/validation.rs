//! The limits on a scenario's values, and the rules between its keys.

use std::ops::RangeInclusive;

use tiercert_types::{MAX_PAYLOAD_BYTES, MAX_SUBMISSION_EXPIRY_MS};

use super::{Fault, FaultKind, Role, Scenario, is_link_between};

/// Each payload starts with a unique prefix of this size.
const MIN_PAYLOAD_BYTES: usize = 16;
const MAX_DURATION_S: f64 = 86_400.0;
const MAX_DELAY_MS: f64 = 10_000.0;
const MAX_RATE: f64 = 1e6;
const MAX_ENTRY_COUNT: usize = 1000;

#[derive(Debug, thiserror::Error)]
#[error("key `{key}`: {message}")]
pub(crate) struct KeyError {
    pub key: String,
    pub message: String,
}

impl KeyError {
    pub fn new(key: impl Into<String>, message: impl Into<String>) -> Self {
        Self { key: key.into(), message: message.into() }
    }
}

fn require(condition: bool, key: &str, message: &str) -> Result<(), KeyError> {
    if condition { Ok(()) } else { Err(KeyError::new(key, message)) }
}

fn check_range(key: &str, value: impl Into<Option<f64>>, range: RangeInclusive<f64>) -> Result<(), KeyError> {
    let Some(value) = value.into() else { return Ok(()) };
    require(
        range.contains(&value),
        key,
        &format!("must be from {} to {}, not {value}", range.start(), range.end()),
    )
}

impl Scenario {
    pub(crate) fn validate(&self) -> Result<(), KeyError> {
        check_range("validators", self.validators as f64, 4.0..=4000.0)?;
        check_range("block_interval_ms", self.block_interval_ms as f64, 10.0..=60_000.0)?;
        check_range("duration_s", self.duration_s, self.block_interval_ms as f64 / 1e3..=MAX_DURATION_S)?;
        check_range("warmup_s", self.warmup_s, 0.0..=MAX_DURATION_S)?;
        check_range("deadline_ms", self.deadline_ms as f64, 1.0..=600_000.0)?;
        check_range("combine.share_cost_ms", self.combine.share_cost_ms, 0.01..=100.0)?;
        check_range("combine.share_width", self.combine.share_width.map(|width| width as f64), 1.0..=64.0)?;
        let min_fraction = self.expect.min_completed_transaction_fraction;
        check_range("expect.min_completed_transaction_fraction", min_fraction, 0.0..=1.0)?;
        for (key, count) in [("faults", self.faults.len()), ("load.bursts", self.load.bursts.len())] {
            require(
                count <= MAX_ENTRY_COUNT,
                key,
                &format!("may have {MAX_ENTRY_COUNT} entries, not {count}"),
            )?;
        }
        self.validate_network()?;
        self.validate_load()?;
        let mut faults = self.faults.iter().enumerate();
        faults.try_for_each(|(index, fault)| self.validate_fault(&format!("faults[{index}]"), fault))
    }

    fn check_region(&self, key: &str, name: &str) -> Result<usize, KeyError> {
        self.find_region(name).ok_or_else(|| KeyError::new(key, format!("no region is named {name:?}")))
    }

    fn validate_network(&self) -> Result<(), KeyError> {
        require((1..=32).contains(&self.regions.len()), "regions", "must list from 1 to 32 regions")?;
        for (index, region) in self.regions.iter().enumerate() {
            check_range(&format!("regions[{index}].weight"), region.weight, 1e-6..=1e9)?;
            let is_unique = !region.name.is_empty() && self.find_region(&region.name) == Some(index);
            require(is_unique, &format!("regions[{index}].name"), "must be unique and not empty")?;
        }
        for (index, size) in self.get_region_sizes().into_iter().enumerate() {
            require(size > 0, &format!("regions[{index}].weight"), "leaves the region without a validator")?;
        }
        let network = &self.network;
        let description_length = network.description.as_ref().map_or(1, |text| text.chars().count());
        require(
            (1..=300).contains(&description_length),
            "network.description",
            "must have 1 to 300 characters",
        )?;
        check_range("network.jitter_ms", network.jitter_ms, 0.0..=MAX_DELAY_MS)?;
        check_range("network.local_delay_ms", network.local_delay_ms, 0.0..=MAX_DELAY_MS)?;
        check_range("network.validator_mbit_s", network.validator_mbit_s, 0.01..=1e6)?;
        for (index, link) in network.links.iter().enumerate() {
            check_range(&format!("network.links[{index}].delay_ms"), link.delay_ms, 0.0..=MAX_DELAY_MS)?;
            let (key, [first, second]) = (format!("network.links[{index}].between"), &link.between);
            let are_distinct = self.check_region(&key, first)? != self.check_region(&key, second)?;
            require(are_distinct, &key, "must name two regions; set `network.local_delay_ms` for one")?;
            let is_repeated =
                network.links[..index].iter().any(|other| is_link_between(other, first, second));
            require(!is_repeated, &key, "repeats an earlier link")?;
        }
        for (index, second) in self.regions.iter().enumerate() {
            for first in &self.regions[..index] {
                let is_linked =
                    network.links.iter().any(|link| is_link_between(link, &first.name, &second.name));
                let message = format!("has no link between {:?} and {:?}", first.name, second.name);
                require(is_linked, "network.links", &message)?;
            }
        }
        Ok(())
    }

    fn validate_load(&self) -> Result<(), KeyError> {
        let load = &self.load;
        let [min_bytes, max_bytes] = load.transaction_bytes.map(|bytes| bytes as f64);
        check_range("load.transactions_per_second", load.transactions_per_second, 0.0..=MAX_RATE)?;
        check_range(
            "load.transaction_bytes[0]",
            min_bytes,
            MIN_PAYLOAD_BYTES as f64..=MAX_PAYLOAD_BYTES as f64,
        )?;
        check_range("load.transaction_bytes[1]", max_bytes, min_bytes..=MAX_PAYLOAD_BYTES as f64)?;
        check_range("load.senders", load.senders as f64, 1.0..=1e12)?;
        check_range("load.zipf_exponent", load.zipf_exponent, 0.0..=10.0)?;
        check_range("load.duplicate_fraction", load.duplicate_fraction, 0.0..=1.0)?;
        check_range("load.subscribers", load.subscribers as f64, 0.0..=1e5)?;
        check_range("load.expiry_s", load.expiry_s, 1.0..=MAX_SUBMISSION_EXPIRY_MS as f64 / 1e3 - 1.0)?;
        for (index, burst) in load.bursts.iter().enumerate() {
            let key = format!("load.bursts[{index}]");
            check_range(&format!("{key}.at_s"), burst.at_s, -self.warmup_s..=self.duration_s)?;
            check_range(&format!("{key}.duration_s"), burst.duration_s, 0.001..=MAX_DURATION_S)?;
            check_range(
                &format!("{key}.transactions_per_second"),
                burst.transactions_per_second,
                0.0..=MAX_RATE,
            )?;
        }
        Ok(())
    }

    fn validate_fault(&self, key: &str, fault: &Fault) -> Result<(), KeyError> {
        check_range(&format!("{key}.at_s"), fault.at_s, -self.warmup_s..=self.duration_s)?;
        check_range(&format!("{key}.duration_s"), fault.duration_s, 0.0..=MAX_DURATION_S)?;
        check_range(&format!("{key}.probability"), fault.probability, 0.0..=1.0)?;
        check_range(&format!("{key}.delay_ms"), fault.delay_ms.map(|delay| delay as f64), 0.0..=600_000.0)?;
        check_range(&format!("{key}.offset_ms"), fault.offset_ms.map(|offset| offset as f64), -1e11..=1e11)?;
        check_range(&format!("{key}.stagger_s"), fault.stagger_s, 0.001..=MAX_DURATION_S)?;
        let kind = fault.kind;
        let is_staggered = kind == FaultKind::StaggeredPartition;
        let sends_bad_shares = matches!(kind, FaultKind::ForgeShares | FaultKind::StaleShares);
        for (name, is_set, applies, is_required) in [
            ("probability", fault.probability.is_some(), sends_bad_shares, false),
            ("direction", fault.direction.is_some(), kind == FaultKind::Partition, false),
            ("stagger_s", fault.stagger_s.is_some(), is_staggered, false),
            ("delay_ms", fault.delay_ms.is_some(), kind == FaultKind::Slow, true),
            ("offset_ms", fault.offset_ms.is_some(), kind == FaultKind::ClockSkew, true),
        ] {
            let key = format!("{key}.{name}");
            require(applies || !is_set, &key, &format!("does not apply to kind `{kind}`"))?;
            require(is_set || !(applies && is_required), &key, &format!("is required for kind `{kind}`"))?;
        }
        let is_timed = fault.at_s.is_some() && fault.duration_s > Some(4.0 * fault.get_stagger_s());
        let message =
            "of kind `staggered_partition` needs `at_s`, and a `duration_s` above four times `stagger_s`";
        require(!is_staggered || is_timed, key, message)?;
        let target = &fault.target;
        let has_run_time = fault.at_s.is_some_and(|at_s| at_s + self.warmup_s >= 6.0);
        let message = "must be at least 6 s after the start of the warm-up, so that an old copy exists";
        require(kind != FaultKind::RollbackDisk || has_run_time, &format!("{key}.at_s"), message)?;
        let is_fixed = matches!(target.role, None | Some(Role::Observer));
        let message = format!("must be known before the fault starts for kind `{kind}`");
        require(
            !(kind == FaultKind::RollbackDisk || is_staggered) || is_fixed,
            &format!("{key}.target.role"),
            &message,
        )?;
        let message = "is required for a target with a `role`";
        require(target.role.is_none() || fault.at_s.is_some(), &format!("{key}.at_s"), message)?;

        let key = format!("{key}.target");
        check_range(&format!("{key}.fraction"), target.fraction, 0.0..=1.0)?;
        require(
            *target != Default::default(),
            &key,
            "needs `fraction`, `count`, `region`, `host` or `role`",
        )?;
        require(
            target.fraction.is_none() || target.count.is_none(),
            &key,
            "has both `fraction` and `count`",
        )?;
        let has_group = target.fraction.is_some() || target.region.is_some() || target.host.is_some();
        require(target.role.is_none() || !has_group, &key, "may combine `role` only with `count`")?;
        let group_size = match &target.region {
            Some(name) => self.get_region_sizes()[self.check_region(&format!("{key}.region"), name)?],
            None => self.validators,
        };
        let size = target.get_size(group_size, self.validators);
        check_range(&format!("{key}.count"), size as f64, 0.0..=group_size as f64)
    }
}
