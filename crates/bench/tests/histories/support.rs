//! A really certified history for the tests to modify.

use std::{collections::BTreeMap, os::unix::process::ExitStatusExt, process::ExitStatus};

use tiercert_bench::{
    Host, Recording, check_promises,
    history::{Answer, Event, Header, History, Observation, Outcome, Probe, Request},
    scenario::Scenario,
    summarize,
};
use tiercert_client::Height;
use tiercert_crypto::testing::TestChain;
use tiercert_report::results::{Summary, UnexpectedExit};
use tiercert_types::{EpochStart, FinalBlock, Level, PublicKey};

pub const FIRST_SLOT: u64 = 100;
pub const SLOT_US: i64 = 500_000;
const SCENARIO: &str = r#"
    validators = 4
    duration_s = 2
    warmup_s = 0
    regions = [{ name = "a" }]
    load.transactions_per_second = 20
    faults = [{ kind = "kill", target.count = 0, at_s = 0 }]
"#;

pub fn summarize_histories(histories: Vec<History>) -> Summary {
    summarize(&Recording::new(histories).unwrap())
}

/// A clean run of four rounds. Observer i sees level l of each block after `100 * (l + 1) + i` milliseconds.
pub struct Run {
    pub chain: TestChain,
    pub history: History,
}

impl Run {
    pub fn new() -> Self {
        Self::with_slots(&[0, 1, 2, 3])
    }

    pub fn with_slots(slots: &[u64]) -> Self {
        Self::with_epochs(&[(TestChain::new(4, 1), slots)])
    }

    /// Each item has the keys of an epoch, and the slots of its blocks. The first one has all nodes.
    pub fn with_epochs(epochs: &[(TestChain, &[u64])]) -> Self {
        Self::with_joiners(epochs, BTreeMap::new(), &[])
    }

    /// As [`Self::with_epochs`], for later epochs with `joiner_keys`, and with `overrides` of the scenario.
    pub fn with_joiners(
        epochs: &[(TestChain, &[u64])],
        joiner_keys: BTreeMap<u32, PublicKey>,
        overrides: &[&str],
    ) -> Self {
        let chain = epochs[0].0.clone();
        let node_count = chain.genesis.validators.len() as u32;
        assert_eq!(chain.genesis.block_interval_ms as i64 * 1000, SLOT_US);
        let overrides = overrides.iter().map(ToString::to_string).chain([format!("validators={node_count}")]);
        let header = Header {
            id: None,
            scenario: Scenario::parse(SCENARIO, &Vec::from_iter(overrides)).unwrap(),
            hosts: Vec::new(),
            host: 0,
            genesis: (*chain.genesis).clone(),
            joiner_keys,
            first_slot: FIRST_SLOT,
            has_joined_late: false,
            join_time_us: None,
            serial_share_cost_ms: 1.0,
            hardware: Default::default(),
            data_directories: Default::default(),
            build: None,
            startup: None,
        };
        let mut run = Self { chain, history: History { header, events: Vec::new() } };
        let mut parent: Option<FinalBlock> = None;
        for (epoch, slot) in epochs
            .iter()
            .enumerate()
            .flat_map(|(epoch, (_, slots))| slots.iter().map(move |slot| (epoch, slot)))
        {
            run.history.header.scenario.duration_s = (slot + 1) as f64 / 2.0;
            let (chain, slots) = &epochs[epoch];
            let block = match epochs.get(epoch + 1).filter(|_| slots.last() == Some(slot)) {
                None => chain.build_final_block(parent.as_ref(), FIRST_SLOT + slot, &[]),
                Some((next, _)) => {
                    let block = chain.build_last_block(parent.as_ref(), FIRST_SLOT + slot, &[], next);
                    run.add_event(Event::Epoch(Box::new(
                        EpochStart::new(next.get_epoch_info(), &block).to_proof(),
                    )));
                    block
                }
            };
            let finality = chain.build_finality(&block);
            for (observer, level) in (0..2).flat_map(|observer| Level::ALL.map(|level| (observer, level))) {
                let time_us = *slot as i64 * SLOT_US + (level as i64 + 1) * 100_000 + observer as i64 * 1000;
                let observation =
                    Observation { observer, level, validator: 0, time_us, finality: finality.clone() };
                run.add_event(Event::Observation(Box::new(observation)));
            }
            parent = Some(block);
        }
        let tip = parent.unwrap().block;
        for validator in 0..node_count {
            run.add_event(Event::Disk { validator, height: tip.header.height, block_hash: tip.hash });
        }
        for ordinal in 0..run.summarize().transactions.scheduled {
            run.add_event(Event::Transaction(ordinal, Outcome::Proven(5000, 1, ordinal as u32)));
        }
        run.add_event(Event::Finished);
        run
    }

    pub fn add_event(&mut self, event: Event) {
        self.history.events.push(event);
    }

    pub fn get_observation(&mut self, level: Level, height: Height) -> &mut Observation {
        let mut observations = self.history.events.iter_mut().filter_map(|event| match event {
            Event::Observation(observation) => Some(&mut **observation),
            _ => None,
        });
        observations.find(|other| (other.level, other.finality.header.height) == (level, height)).unwrap()
    }

    pub fn remove_observations(&mut self, is_removed: impl Fn(&Observation) -> bool) {
        self.history.events.retain(|event| !matches!(event, Event::Observation(other) if is_removed(other)));
    }

    pub fn lose_quorum(&mut self, time_us: i64) {
        self.add_event(Event::FaultStarted { fault: 0, time_us: Some(time_us), targets: vec![0, 1] });
    }

    pub fn add_probe(&mut self, sent_us: i64, answer: Answer) {
        self.add_request(sent_us, Request::default(), answer);
    }

    /// Adds a probe of validator 2, and returns it.
    pub fn add_request(&mut self, sent_us: i64, request: Request, answer: Answer) -> &mut Probe {
        let probe = Probe {
            validator: 2,
            sent_us,
            ended_us: sent_us + 1000,
            answer,
            request,
            block: None,
            reason: None,
        };
        self.add_event(Event::Probe(Box::new(probe)));
        let Some(Event::Probe(probe)) = self.history.events.last_mut() else { unreachable!() };
        probe
    }

    /// Replaces the scenario's faults with `fault`, which is in force from `start_us` to `end_us`.
    pub fn inject_fault(&mut self, fault: &str, targets: &[u32], start_us: i64, end_us: Option<i64>) {
        self.history.header.scenario.faults =
            Scenario::parse(SCENARIO, &[format!("faults=[{fault}]")]).unwrap().faults;
        self.add_event(Event::FaultStarted { fault: 0, time_us: Some(start_us), targets: targets.into() });
        self.history.events.extend(end_us.map(|time_us| Event::FaultEnded { fault: 0, time_us }));
    }

    /// Replaces the scenario with the default one under `overrides`, and keeps its duration.
    pub fn override_scenario(&mut self, overrides: &[&str]) {
        let scenario = &mut self.history.header.scenario;
        let overrides =
            overrides.iter().map(ToString::to_string).chain([format!("duration_s={}", scenario.duration_s)]);
        *scenario = Scenario::parse(SCENARIO, &Vec::from_iter(overrides)).unwrap();
    }

    /// Makes the audit at the end find the disk of `index` to end at `height`.
    pub fn shorten_disk(&mut self, index: u32, height: Height) {
        let block_hash = self.get_observation(Level::Full, height).finality.block_hash;
        self.history
            .events
            .retain(|event| !matches!(event, Event::Disk { validator, .. } if *validator == index));
        self.add_event(Event::Disk { validator: index, height, block_hash });
    }

    #[track_caller]
    pub fn assert_no_violation(&self) {
        assert_eq!(self.summarize().violations, []);
    }

    /// `wait_status` is as from `waitpid`: a signal's number, or an exit code times 256.
    pub fn add_exit(&mut self, wait_status: i32) {
        let status = ExitStatus::from_raw(wait_status).to_string();
        let exit = UnexpectedExit { validator: 2, time_s: 1.0, status, log_tail: String::new() };
        self.add_event(Event::Exit(Box::new(exit)));
    }

    pub fn refuse_transactions_from(&mut self, first_ordinal: u64) {
        for event in &mut self.history.events {
            if let Event::Transaction(ordinal, outcome) = event
                && *ordinal >= first_ordinal
            {
                *outcome = Outcome::Refused;
            }
        }
    }

    pub fn summarize(&self) -> Summary {
        summarize_histories(vec![self.history.clone()])
    }

    /// Returns the histories of two hosts with two validators each. Both have the faults and the end of the run.
    pub fn split_history(&self) -> Vec<History> {
        let mut first = self.history.clone();
        let host = Host { address: "localhost".into(), region: "a".into(), clients: true, base_port: 8000 };
        first.header.hosts = vec![host; 2];
        let mut second = first.clone();
        second.header.host = 1;
        second.events.retain(|event| matches!(event, Event::FaultStarted { .. } | Event::Finished));
        vec![first, second]
    }

    #[track_caller]
    pub fn assert_violation(&self, promise: &str, text: &str) {
        let violations = check_promises(&Recording::new(vec![self.history.clone()]).unwrap());
        let is_found =
            violations.iter().any(|entry| entry.promise == promise && entry.message.contains(text));
        assert!(is_found, "expected {promise} with {text:?} in {violations:#?}");
    }
}
