//! The limits on a scenario's values, and the rules between its keys.

use std::ops::RangeInclusive;

use tiercert_crypto::MAX_SHARE_WIDTH;
use tiercert_types::{
    ENTRY_HEADER_BYTES, MAX_PAYLOAD_BYTES, MAX_SUBMISSION_EXPIRY_MS,
    batch::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH},
};
use toml::Value;

use super::{
    Burst, Fault, FaultKind, Group, LoadKind, Role, Rosters, Scenario, Target, network::is_link_between,
};

/// Each payload starts with a unique prefix of this size.
const MIN_PAYLOAD_BYTES: usize = 16;
const MAX_DURATION_S: f64 = 86_400.0;
const MAX_DELAY_MS: f64 = 10_000.0;
const MAX_ARCHIVE_COUNT: f64 = 8.0;
const MAX_RATE: f64 = 1e6;
/// Each batch that awaits its answer holds a connection.
const MAX_BATCHES_PER_SECOND: f64 = 2000.0;
const MBIT_S_RANGE: RangeInclusive<f64> = 0.01..=1e6;
const MAX_ENTRY_COUNT: usize = 1000;
/// Their genesis has about 200 MB, of the 256 MiB that a node reads.
const MAX_ACCOUNT_COUNT: usize = 2_000_000;
const VALIDATOR_RANGE: RangeInclusive<f64> = 4.0..=4000.0;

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

/// The JSON of a history would turn any other number into `null`, which is no limit.
fn check_finite(key: &str, value: &Value) -> Result<(), KeyError> {
    match value {
        Value::Table(table) => {
            table.iter().try_for_each(|(name, value)| check_finite(&format!("{key}.{name}"), value))
        }
        _ => require(value.as_float().is_none_or(f64::is_finite), key, "must be a finite number"),
    }
}

fn check_arrivals(key: &str, rate: f64, sizes: Option<[usize; 2]>) -> Result<(), KeyError> {
    check_range(&format!("{key}.transactions_per_second"), rate, 0.0..=MAX_RATE)?;
    let Some([min_bytes, max_bytes]) = sizes.map(|sizes| sizes.map(|bytes| bytes as f64)) else {
        return Ok(());
    };
    let limit = MAX_PAYLOAD_BYTES as f64;
    check_range(&format!("{key}.transaction_bytes[0]"), min_bytes, MIN_PAYLOAD_BYTES as f64..=limit)?;
    check_range(&format!("{key}.transaction_bytes[1]"), max_bytes, min_bytes..=limit)
}

impl Scenario {
    pub(crate) fn validate(&self) -> Result<(), KeyError> {
        check_range("validators", self.validators as f64, VALIDATOR_RANGE)?;
        check_range("followers", self.followers as f64, 0.0..=tiercert_devnet::MAX_FOLLOWER_COUNT as f64)?;
        require(
            self.followers == 0 || self.followers >= self.regions.len(),
            "followers",
            &format!("must be 0, or at least one for each of the {} regions", self.regions.len()),
        )?;
        check_range("archives", self.archives as f64, 0.0..=MAX_ARCHIVE_COUNT)?;
        check_range("retain_blocks", self.retain_blocks.map(|count| count as f64), 1.0..=u32::MAX.into())?;
        require(self.retain_blocks.is_none() || self.archives > 0, "retain_blocks", "needs `archives`")?;
        check_range("block_interval_ms", self.block_interval_ms as f64, 10.0..=60_000.0)?;
        check_range("duration_s", self.duration_s, self.block_interval_ms as f64 / 1e3..=MAX_DURATION_S)?;
        check_range("warmup_s", self.warmup_s, 0.0..=MAX_DURATION_S)?;
        check_range("deadline_ms", self.deadline_ms as f64, 1.0..=600_000.0)?;
        check_range("parameters.max_delay_ms", self.parameters.max_delay_ms as f64, 1.0..=MAX_DELAY_MS)?;
        check_range("combine.share_cost_ms", self.combine.share_cost_ms, 0.01..=100.0)?;
        let share_width = self.combine.share_width.map(|width| width as f64);
        check_range("combine.share_width", share_width, 1.0..=MAX_SHARE_WIDTH as f64)?;
        for (key, count) in [
            ("faults", self.faults.iter().map(|fault| fault.get_occurrence_count().max(1)).sum()),
            ("changes", self.changes.len()),
            ("network.changes", self.network.changes.len()),
            ("load.bursts", self.load.bursts.len()),
            ("load.named_senders", self.load.named_senders.len()),
        ] {
            require(
                count <= MAX_ENTRY_COUNT,
                key,
                &format!("may have {MAX_ENTRY_COUNT} entries, not {count}"),
            )?;
        }
        self.validate_network()?;
        self.validate_packets()?;
        self.validate_network_changes()?;
        let rosters = self.validate_changes()?;
        self.validate_load(&rosters)?;
        self.validate_application()?;
        self.validate_expect()?;
        let mut faults = self.faults.iter().enumerate();
        faults
            .try_for_each(|(index, fault)| self.validate_fault(&format!("faults[{index}]"), fault, &rosters))
    }

    fn validate_application(&self) -> Result<(), KeyError> {
        let (load, application) = (&self.load, self.application.as_ref());
        let has_command = application.is_none_or(|application| !application.command.trim().is_empty());
        require(has_command, "application.command", "must not be empty")?;
        let has_subject = application.is_some() || self.expect.max_success_p99_ms.is_none();
        require(has_subject, "expect.max_success_p99_ms", "needs `[application]`")?;
        if load.kind.is_random() {
            return Ok(());
        }
        require(application.is_some(), "load.kind", "needs the ledger as `[application]`")?;
        let message =
            "must be absent with `load.kind = \"ledger_transfers\"`, for which the harness writes it";
        require(
            application.is_none_or(|application| application.genesis.is_none()),
            "application.genesis",
            message,
        )?;
        let burst_sizes = load.bursts.iter().filter_map(|burst| burst.transaction_bytes);
        let sender_sizes = load.named_senders.iter().filter_map(|sender| sender.transaction_bytes);
        let mut sizes = burst_sizes.chain(sender_sizes).chain([load.transaction_bytes]).flatten();
        let message =
            format!("allows no `transaction_bytes` but those of a transfer, {}", LoadKind::TRANSFER_BYTES);
        require(sizes.all(|bytes| bytes == LoadKind::TRANSFER_BYTES), "load.kind", &message)?;
        let count = self.count_accounts();
        if self.load.accounts.is_some() {
            return check_range("load.accounts", count as f64, 2.0..=MAX_ACCOUNT_COUNT as f64);
        }
        let message = format!(
            "needs {count} accounts, but the limit is {MAX_ACCOUNT_COUNT}: lower the rate or set `load.accounts`"
        );
        require(count <= MAX_ACCOUNT_COUNT, "load.kind", &message)
    }

    fn validate_changes(&self) -> Result<Rosters, KeyError> {
        let (mut earliest_s, mut previous_count) = (-self.warmup_s, self.validators);
        for (index, change) in self.changes.iter().enumerate() {
            let format_key = |name: &str| format!("changes[{index}].{name}");
            check_range(&format_key("at_s"), change.at_s, earliest_s..=self.duration_s)?;
            check_range(&format_key("validators"), change.validators as f64, VALIDATOR_RANGE)?;
            let max_replaced_count = previous_count.min(change.validators) as f64;
            check_range(&format_key("replace"), change.replace as f64, 0.0..=max_replaced_count)?;
            check_range(&format_key("max_absent_fraction"), change.max_absent_fraction, 0.0..=1.0)?;
            let has_empty_region = self.distribute_validators(change.validators).contains(&0);
            require(!has_empty_region, &format_key("validators"), "leaves a region without a validator")?;
            (earliest_s, previous_count) = (change.at_s, change.validators);
        }
        let rosters = self.plan_rosters();
        let (count, max_count) = (rosters.regions.len(), VALIDATOR_RANGE.end());
        let message = format!("need {count} validators in all epochs together, but the limit is {max_count}");
        require(count as f64 <= *max_count, "changes", &message).map(|()| rosters)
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
        check_range("network.validator_mbit_s", network.validator_mbit_s, MBIT_S_RANGE)?;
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

    fn validate_packets(&self) -> Result<(), KeyError> {
        let network = &self.network;
        check_range("network.mtu", network.mtu.map(f64::from), 576.0..=65_535.0)?;
        check_range("network.loss_percent", network.loss_percent, 0.0..=100.0)?;
        check_range("network.queue_ms", network.queue_ms, 0.0..=MAX_DELAY_MS)?;
        check_range("network.reorder_ms", network.reorder_ms, 0.0..=MAX_DELAY_MS)?;
        check_range("network.loss_burst_packets", network.loss_burst_packets, 1.0..=1e4)?;
        let has_loss_rate = network.loss_burst_packets.is_none() || network.loss_percent.is_some();
        require(has_loss_rate, "network.loss_burst_packets", "needs `network.loss_percent`")?;
        let (key, bucket_bytes) = ("network.policer_bucket_bytes", network.policer_bucket_bytes);
        check_range(key, bucket_bytes.map(|bytes| bytes as f64), 0.0..=1e9)?;
        require(bucket_bytes.and(network.queue_ms).is_none(), key, "excludes `network.queue_ms`")?;
        let is_name = |name: &String| {
            (1..16).contains(&name.len())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
        };
        let message = "must be the kernel's name of an algorithm, such as \"cubic\"";
        require(network.congestion_control.iter().all(is_name), "network.congestion_control", message)?;
        let mut packet_keys = vec![
            ("network.mtu".to_owned(), network.mtu.is_some()),
            ("network.loss_percent".into(), network.loss_percent.is_some()),
            ("network.congestion_control".into(), network.congestion_control.is_some()),
            ("network.queue_ms".into(), network.queue_ms.is_some()),
            ("network.reorder_ms".into(), network.reorder_ms.is_some()),
            (key.into(), bucket_bytes.is_some()),
        ];
        for (index, link) in network.links.iter().enumerate() {
            let key = format!("network.links[{index}].mbit_s");
            check_range(&key, link.mbit_s, MBIT_S_RANGE)?;
            packet_keys.push((key, link.mbit_s.is_some()));
        }
        let has_packets = network.emulate_packets || !network.inject;
        let message =
            "needs `network.emulate_packets = true`, or `network.inject = false` for a real network";
        packet_keys.iter().try_for_each(|(key, is_set)| require(has_packets || !is_set, key, message))
    }

    fn validate_network_changes(&self) -> Result<(), KeyError> {
        for (index, change) in self.network.changes.iter().enumerate() {
            require(self.network.is_emulated(), "network.changes", "needs `network.emulate_packets = true`")?;
            let format_key = |name: &str| format!("network.changes[{index}].{name}");
            for (name, value, range) in [
                ("at_s", change.at_s, 0.0..=self.duration_s),
                ("duration_s", change.duration_s, 0.0..=MAX_DURATION_S),
                ("validator_mbit_s", change.validator_mbit_s, MBIT_S_RANGE),
                ("extra_delay_ms", change.extra_delay_ms, 0.0..=MAX_DELAY_MS),
                ("loss_percent", change.loss_percent, 0.0..=100.0),
                ("udp_delay_ms", change.udp_delay_ms, 0.0..=MAX_DELAY_MS),
            ] {
                check_range(&format_key(name), value, range)?;
            }
            require(
                change.duration_s.is_none() || change.at_s.is_some(),
                &format_key("duration_s"),
                "needs `at_s`",
            )?;
            if let Some(name) = &change.region {
                self.check_region(&format_key("region"), name)?;
            }
        }
        Ok(())
    }

    fn validate_expect(&self) -> Result<(), KeyError> {
        let expect = &self.expect;
        check_finite("expect", &Value::try_from(expect).expect("the limits are numbers and tables"))?;
        for (name, fraction) in [
            ("min_completed_batch_fraction", expect.min_completed_batch_fraction),
            ("min_completed_transaction_fraction", expect.min_completed_transaction_fraction),
            ("max_missed_slot_fraction", expect.max_missed_slot_fraction),
            (
                "settled.min_completed_transaction_fraction",
                expect.settled.as_ref().and_then(|settled| settled.min_completed_transaction_fraction),
            ),
            ("min_throughput_fraction", expect.min_throughput_fraction),
        ] {
            check_range(&format!("expect.{name}"), fraction, 0.0..=1.0)?;
        }
        let settled_s = expect.settled.as_ref().map(|settled| settled.from_s);
        check_range("expect.settled.from_s", settled_s, 0.0..=self.duration_s)?;
        for (name, &fraction) in &expect.min_completed_sender_fraction {
            let key = format!("expect.min_completed_sender_fraction.{name}");
            let is_known = self.load.named_senders.iter().any(|sender| sender.name == *name);
            require(is_known, &key, "names no entry of `load.named_senders`")?;
            check_range(&key, fraction, 0.0..=1.0)?;
        }
        for (key, limit) in [
            ("expect.max_p99_ratio", expect.max_p99_ratio),
            ("expect.max_time_to_normal_s", expect.max_time_to_normal_s),
        ] {
            let message =
                "needs a fault or a burst with an `at_s` above 0, to compare with the rounds before it";
            require(limit.is_none() || self.find_first_disturbance_s().is_some(), key, message)?;
        }
        let has_reference = self.load.bursts.iter().any(Burst::is_in_warmup);
        let has_subject = expect.max_activation_s.is_none() || !self.changes.is_empty();
        require(has_subject, "expect.max_activation_s", "needs an entry in `changes`")?;
        let message = "needs a burst within the warm-up, to find the best throughput";
        require(
            expect.min_throughput_fraction.is_none() || has_reference,
            "expect.min_throughput_fraction",
            message,
        )
    }

    fn validate_load(&self, rosters: &Rosters) -> Result<(), KeyError> {
        let load = &self.load;
        check_arrivals("load", load.transactions_per_second, Some(load.transaction_bytes))?;
        check_range("load.senders", load.senders as f64, 1.0..=1e12)?;
        check_range("load.zipf_exponent", load.zipf_exponent, 0.0..=10.0)?;
        check_range("load.duplicate_fraction", load.duplicate_fraction, 0.0..=1.0)?;
        check_range("load.subscribers", load.subscribers as f64, 0.0..=1e5)?;
        check_range("load.expiry_s", load.expiry_s, 1.0..=MAX_SUBMISSION_EXPIRY_MS as f64 / 1e3 - 1.0)?;
        for (index, burst) in load.bursts.iter().enumerate() {
            let key = format!("load.bursts[{index}]");
            check_range(&format!("{key}.at_s"), burst.at_s, -self.warmup_s..=self.duration_s)?;
            check_range(&format!("{key}.duration_s"), burst.duration_s, 0.001..=MAX_DURATION_S)?;
            check_arrivals(&key, burst.transactions_per_second, burst.transaction_bytes)?;
        }
        for (index, sender) in load.named_senders.iter().enumerate() {
            let key = format!("load.named_senders[{index}]");
            let is_repeated = load.named_senders[..index].iter().any(|other| other.name == sender.name);
            require(
                !is_repeated && !sender.name.is_empty(),
                &format!("{key}.name"),
                "must be unique and not empty",
            )?;
            check_range(
                &format!("{key}.entry"),
                f64::from(sender.entry),
                0.0..=(rosters.regions.len() - 1) as f64,
            )?;
            check_arrivals(&key, sender.transactions_per_second, sender.transaction_bytes)?;
        }
        self.validate_batches()
    }

    fn validate_batches(&self) -> Result<(), KeyError> {
        let Some(batches) = &self.load.batches else {
            let has_limit =
                self.expect.max_batch_p99_ms.or(self.expect.min_completed_batch_fraction).is_some();
            return require(!has_limit, "load.batches", "is required by the limits on batches in `expect`");
        };
        require(
            self.application.is_none(),
            "load.batches",
            "has random payloads, so it allows no `[application]`",
        )?;
        let max_length =
            MAX_BATCH_LENGTH.min(MAX_BATCH_BYTES / (ENTRY_HEADER_BYTES + self.load.transaction_bytes[1]));
        check_range("load.batches.length", f64::from(batches.length), 1.0..=max_length as f64)?;
        let max_rate = MAX_RATE.min(MAX_BATCHES_PER_SECOND * f64::from(batches.length));
        check_range("load.batches.transactions_per_second", batches.transactions_per_second, 1.0..=max_rate)?;
        let Some(entries) = &batches.entries else { return Ok(()) };
        require(!entries.is_empty(), "load.batches.entries", "must not be empty")?;
        let highest = entries.iter().max().map(|&entry| f64::from(entry));
        check_range("load.batches.entries", highest, 0.0..=(self.validators - 1) as f64)
    }

    fn validate_occurrences(&self, key: &str, fault: &Fault) -> Result<(), KeyError> {
        let is_timed = fault.at_s.is_some() || (fault.jitter_s.is_none() && fault.repeat.is_none());
        require(is_timed, &format!("{key}.at_s"), "is required with `jitter_s` and `repeat`")?;
        check_range(&format!("{key}.jitter_s"), fault.jitter_s, 0.0..=self.duration_s)?;
        let Some(repeat) = fault.repeat else { return Ok(()) };
        check_range(&format!("{key}.repeat.count"), f64::from(repeat.count), 1.0..=MAX_ENTRY_COUNT as f64)?;
        check_range(&format!("{key}.repeat.interval_s"), repeat.interval_s, 0.001..=MAX_DURATION_S)?;
        let last_start_s = fault.get_start_s(usize::from(repeat.count) - 1).unwrap_or_default();
        let message = format!("starts the last occurrence at {last_start_s} s, after `duration_s`");
        require(last_start_s <= self.duration_s, &format!("{key}.repeat"), &message)
    }

    fn validate_fault(&self, key: &str, fault: &Fault, rosters: &Rosters) -> Result<(), KeyError> {
        check_range(&format!("{key}.at_s"), fault.at_s, -self.warmup_s..=self.duration_s)?;
        check_range(&format!("{key}.duration_s"), fault.duration_s, 0.0..=MAX_DURATION_S)?;
        check_range(&format!("{key}.probability"), fault.probability, 0.0..=1.0)?;
        check_range(&format!("{key}.delay_ms"), fault.delay_ms.map(|delay| delay as f64), 0.0..=600_000.0)?;
        check_range(&format!("{key}.offset_ms"), fault.offset_ms.map(|offset| offset as f64), -1e11..=1e11)?;
        check_range(&format!("{key}.stagger_s"), fault.stagger_s, 0.001..=MAX_DURATION_S)?;
        self.validate_occurrences(key, fault)?;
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
        let applies_to_followers = kind.halts_process() || kind == FaultKind::ClockSkew;
        let message = format!(
            "cannot be `followers` for kind `{kind}`, which affects only messages between validators"
        );
        require(
            applies_to_followers || target.group != Some(Group::Followers),
            &format!("{key}.target.group"),
            &message,
        )?;
        require(
            (applies_to_followers && !kind.loses_data()) || target.group != Some(Group::Archives),
            &format!("{key}.target.group"),
            &format!(
                "cannot be `archives` for kind `{kind}`, which affects messages between validators or data"
            ),
        )?;
        self.validate_target(format!("{key}.target"), target, rosters)
    }

    fn validate_target(&self, key: String, target: &Target, rosters: &Rosters) -> Result<(), KeyError> {
        check_range(
            &format!("{key}.validator"),
            target.validator.map(f64::from),
            0.0..=(rosters.regions.len() - 1) as f64,
        )?;
        check_range(
            &format!("{key}.epoch"),
            target.epoch.map(|epoch| epoch as f64),
            0.0..=self.changes.len() as f64,
        )?;
        let is_alone =
            target.validator.is_none() || Target { validator: None, ..target.clone() } == Target::default();
        require(is_alone, &key, "may combine `validator` with no other key")?;
        check_range(&format!("{key}.fraction"), target.fraction, 0.0..=1.0)?;
        require(
            *target != Default::default(),
            &key,
            "needs `fraction`, `count`, `region`, `host`, `group`, `epoch`, `role` or `validator`",
        )?;
        require(
            target.fraction.is_none() || target.count.is_none(),
            &key,
            "has both `fraction` and `count`",
        )?;
        let has_group = target.fraction.is_some()
            || target.region.is_some()
            || target.host.is_some()
            || target.group.is_some()
            || target.epoch.is_some();
        require(target.role.is_none() || !has_group, &key, "may combine `role` only with `count`")?;
        let mut candidates = rosters.list_candidates(target, [self.followers, self.archives]);
        require(!candidates.is_empty(), &key, "has a `group` or an `epoch` without any node")?;
        if let Some(name) = &target.region {
            let region = self.check_region(&format!("{key}.region"), name)?;
            // The followers take the regions in turn.
            let get_region = |node: usize| {
                rosters
                    .regions
                    .get(node)
                    .copied()
                    .unwrap_or_else(|| (node - rosters.regions.len()) % self.regions.len())
            };
            candidates.retain(|&node| get_region(node as usize) == region);
        }
        let group_size = candidates.len();
        let size = target.get_size(group_size, rosters.get_reference_size(target));
        check_range(&format!("{key}.count"), size as f64, 0.0..=group_size as f64)
    }
}
