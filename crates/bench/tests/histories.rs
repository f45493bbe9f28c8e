//! The summary and the check, on a really certified history that each test doctors.

use std::{fs, io::Write, os::unix::process::ExitStatusExt, path::Path, process::ExitStatus};

use flate2::{Compression, write::GzEncoder};
use tiercert_bench::{
    Host, Recording, check_promises, format_summary,
    history::{Answer, Event, Header, History, HostUsage, Observation, Outcome, Probe, ValidatorUsage},
    scenario::Scenario,
    summarize,
};
use tiercert_client::Height;
use tiercert_crypto::testing::TestChain;
use tiercert_report::results::{Summary, UnexpectedExit};
use tiercert_types::{Bitmap, FinalBlock, Hash, Level};

const FIRST_SLOT: u64 = 100;
const SLOT_US: i64 = 500_000;
const SCENARIO: &str = r#"
    validators = 4
    duration_s = 2
    warmup_s = 0
    regions = [{ name = "a" }]
    load.transactions_per_second = 20
    faults = [{ kind = "kill", target.count = 2, at_s = 0 }]
"#;

/// A clean run of four rounds. Observer i sees level l of each block after `100 * (l + 1) + i` milliseconds.
struct Run {
    chain: TestChain,
    history: History,
}

impl Run {
    fn new() -> Self {
        Self::with_slots(&[0, 1, 2, 3])
    }

    fn with_slots(slots: &[u64]) -> Self {
        let chain = TestChain::new(4, 1);
        assert_eq!(chain.genesis.block_interval_ms as i64 * 1000, SLOT_US);
        let header = Header {
            scenario: Scenario::parse(SCENARIO, &[]).unwrap(),
            hosts: Vec::new(),
            host: 0,
            genesis: (*chain.genesis).clone(),
            first_slot: FIRST_SLOT,
            has_joined_late: false,
            serial_share_cost_ms: 1.0,
            hardware: Default::default(),
            data_directories: Default::default(),
        };
        let mut run = Self { chain, history: History { header, events: Vec::new() } };
        let mut parent: Option<FinalBlock> = None;
        for slot in slots {
            let block = run.chain.build_final_block(parent.as_ref(), FIRST_SLOT + slot, &[]);
            let finality = run.chain.build_finality(&block);
            for (observer, level) in (0..2).flat_map(|observer| Level::ALL.map(|level| (observer, level))) {
                let time_us = *slot as i64 * SLOT_US + (level as i64 + 1) * 100_000 + observer as i64 * 1000;
                let observation =
                    Observation { observer, level, validator: 0, time_us, finality: finality.clone() };
                run.add_event(Event::Observation(Box::new(observation)));
            }
            parent = Some(block);
        }
        let tip = parent.unwrap().block;
        for validator in 0..4 {
            run.add_event(Event::Disk { validator, height: tip.header.height, block_hash: tip.hash });
        }
        for ordinal in 0..run.summarize().transactions.scheduled {
            run.add_event(Event::Transaction(ordinal, Outcome::Proven(5000, 1, ordinal as u32)));
        }
        run.add_event(Event::Finished);
        run
    }

    fn add_event(&mut self, event: Event) {
        self.history.events.push(event);
    }

    fn get_observation(&mut self, level: Level, height: Height) -> &mut Observation {
        let mut observations = self.history.events.iter_mut().filter_map(|event| match event {
            Event::Observation(observation) => Some(&mut **observation),
            _ => None,
        });
        observations.find(|other| (other.level, other.finality.header.height) == (level, height)).unwrap()
    }

    fn remove_observations(&mut self, is_removed: impl Fn(&Observation) -> bool) {
        self.history.events.retain(|event| !matches!(event, Event::Observation(other) if is_removed(other)));
    }

    fn lose_quorum(&mut self, time_us: i64) {
        self.add_event(Event::FaultStarted { fault: 0, time_us: Some(time_us), targets: vec![0, 1] });
    }

    fn add_probe(&mut self, sent_us: i64, answer: Answer) {
        self.add_event(Event::Probe(Probe { validator: 2, sent_us, ended_us: sent_us + 1000, answer }));
    }

    /// `wait_status` is as from `waitpid`: a signal's number, or an exit code times 256.
    fn add_exit(&mut self, wait_status: i32) {
        let status = ExitStatus::from_raw(wait_status).to_string();
        let exit = UnexpectedExit { validator: 2, time_s: 1.0, status, log_tail: String::new() };
        self.add_event(Event::Exit(Box::new(exit)));
    }

    fn refuse_transactions_from(&mut self, first_ordinal: u64) {
        for event in &mut self.history.events {
            if let Event::Transaction(ordinal, outcome) = event
                && *ordinal >= first_ordinal
            {
                *outcome = Outcome::Refused;
            }
        }
    }

    fn summarize(&self) -> Summary {
        summarize(&Recording::new(vec![self.history.clone()]).unwrap())
    }

    #[track_caller]
    fn assert_violation(&self, promise: &str, text: &str) {
        let violations = check_promises(&Recording::new(vec![self.history.clone()]).unwrap());
        let is_found =
            violations.iter().any(|entry| entry.promise == promise && entry.message.contains(text));
        assert!(is_found, "expected {promise} with {text:?} in {violations:#?}");
    }
}

#[test]
fn clean_run_reports_the_slowest_observer() {
    let summary = Run::new().summarize();
    assert_eq!(summary.violations, []);
    assert_eq!((summary.rounds.scheduled, summary.rounds.completed, summary.saved_disk_count), (4, 4, 4));
    assert_eq!(Level::ALL.map(|level| summary.latency_ms.get(level).p99), [101.0, 201.0, 301.0].map(Some));
    assert_eq!(summary.transactions.completed, summary.transactions.scheduled);
    assert_eq!(summary.transactions.latency_ms.max, Some(500.0));
}

#[test]
fn missed_slot_takes_the_latency_of_the_next_block() {
    let mut run = Run::with_slots(&[0, 2, 3]);
    run.history.header.scenario.expect.no_missed_slot_after_s = Some(0.25);
    run.history.header.scenario.expect.max_round_ms = Some(701.0);
    run.history.header.scenario.expect.max_recovery_s = Some(100.0);
    let summary = run.summarize();
    let round = summary.round_rows[1];
    assert_eq!((round.is_missed, round.height, round.latency_ms.full), (true, Some(2), Some(701.0)));
    let outcomes: Vec<_> = summary.expectations.iter().map(|entry| (entry.measured, entry.is_met)).collect();
    assert_eq!(outcomes, [(Some(701.0), true), (Some(0.5), false), (None, false)]);
}

#[test]
fn round_that_one_observer_misses_or_sees_late_is_a_timeout() {
    let mut run = Run::new();
    run.remove_observations(|other| other.observer == 1 && other.finality.header.height == 4);
    run.get_observation(Level::Full, 3).time_us = 2 * SLOT_US + 11_000_000;
    let summary = run.summarize();
    assert_eq!((summary.rounds.completed, summary.rounds.timed_out), (3, 1));
    assert_eq!((summary.latency_ms.full.p99, summary.p99_without_timeouts_ms.full), (None, Some(201.0)));
    let round = summary.round_rows[2];
    assert_eq!((round.latency_ms.full, round.late_full_ms), (None, Some(11_000.0)));
}

#[test]
fn transactions_and_observations_of_a_missing_host_are_timeouts() {
    let mut run = Run::new();
    let host = Host { address: "localhost".into(), region: "a".into(), clients: true, base_port: 8000 };
    run.history.header.hosts = vec![host; 2];
    run.remove_observations(|other| other.observer == 1);
    let Summary { rounds, transactions, violations, incomplete_hosts, .. } = run.summarize();
    assert_eq!((rounds.timed_out, violations, incomplete_hosts), (4, vec![], vec![1]));
    assert!(transactions.completed > 0 && transactions.timed_out > 0, "{transactions:?}");
}

#[test]
fn two_certified_blocks_at_one_height_break_p1() {
    let mut run = Run::new();
    let fork = run.chain.build_finality(&run.chain.build_final_block(None, FIRST_SLOT - 1, &[]));
    run.get_observation(Level::Preliminary, 1).finality = fork;
    run.assert_violation("P1", "height 1 has different blocks");
}

#[test]
fn other_block_in_a_proof_or_on_a_disk_breaks_p1() {
    let block_hash = Hash::compute(&[b"fork"]);
    for event in [Event::ProvenBlock(2, block_hash), Event::Disk { validator: 0, height: 2, block_hash }] {
        let mut run = Run::new();
        run.add_event(event);
        run.assert_violation("P1", "height 2 has different blocks");
    }
}

#[test]
fn errors_that_clients_reported_are_violations() {
    let mut run = Run::new();
    run.add_event(Event::ParentMismatch("wrong parent".into()));
    run.add_event(Event::InvalidResponse("wrong signature".into()));
    run.assert_violation("P1", "wrong parent");
    run.assert_violation("P2", "wrong signature");
}

#[test]
fn full_certificate_with_another_signature_or_too_few_shares_breaks_p2() {
    let mut run = Run::new();
    run.get_observation(Level::Full, 2).finality.full =
        run.get_observation(Level::Full, 1).finality.full.clone();
    run.assert_violation("P2", "height 2");
    let full = run.get_observation(Level::Full, 3).finality.full.as_mut().unwrap();
    full.contributors = Bitmap::from_indices(4, [0, 1]);
    run.assert_violation("P2", "height 3");
}

#[test]
fn full_certificate_without_a_valid_preliminary_one_breaks_p3() {
    let mut run = Run::new();
    run.get_observation(Level::Full, 2).finality.preliminary.signature = Default::default();
    run.assert_violation("P3", "does not verify");
}

#[test]
fn skipped_or_retracted_height_breaks_p3() {
    let mut run = Run::new();
    let repeated = run.get_observation(Level::Full, 3).clone();
    run.add_event(Event::Observation(Box::new(repeated)));
    run.assert_violation("P3", "follows height 4");
    run.remove_observations(|other| other.finality.header.height == 2);
    run.assert_violation("P3", "follows height 1");
}

#[test]
fn repeated_slot_or_finality_before_the_slot_breaks_p3() {
    let mut run = Run::with_slots(&[0, 1, 1, 3]);
    run.assert_violation("P3", "not after its parent's");
    run.get_observation(Level::Preliminary, 4).time_us = 3 * SLOT_US - 1;
    run.assert_violation("P3", "before its slot");
}

#[test]
fn saved_block_with_f_votes_or_on_f_disks_breaks_p4() {
    let mut run = Run::new();
    let block_hash = run.get_observation(Level::Full, 3).finality.block_hash;
    let shorten_disk = |run: &mut Run, index| {
        run.history
            .events
            .retain(|event| !matches!(event, Event::Disk { validator, .. } if *validator == index));
        run.add_event(Event::Disk { validator: index, height: 3, block_hash });
    };
    (0..2).for_each(|index| shorten_disk(&mut run, index));
    assert_eq!(run.summarize().violations, []);
    shorten_disk(&mut run, 2);
    run.assert_violation("P4", "on at most 1 disks");
    run.get_observation(Level::Saved, 1).finality.saved.as_mut().unwrap().signers.remove(0);
    run.assert_violation("P4", "does not verify");
}

#[test]
fn finality_without_a_quorum_breaks_p5() {
    let mut run = Run::new();
    run.lose_quorum(2 * SLOT_US);
    run.assert_violation("P5", "height 4 at level preliminary");
    run.add_event(Event::FaultEnded { fault: 0, time_us: 3 * SLOT_US });
    let summary = run.summarize();
    assert_eq!((summary.violations, summary.outages[0].recovery_s), (vec![], Some(0.201)));
}

#[test]
fn answer_or_silence_three_seconds_into_an_outage_breaks_p5() {
    let mut run = Run::new();
    run.lose_quorum(2_000_000);
    run.add_probe(4_900_000, Answer::Served);
    run.add_probe(5_100_000, Answer::TimedOut);
    assert_eq!(run.summarize().violations, []);
    run.add_probe(7_500_000, Answer::TimedOut);
    run.assert_violation("P5", "silent");
    run.add_probe(9_999_000, Answer::Refused);
    assert_eq!(run.summarize().outages[0].refusal_s, Some(8.0));
    run.add_probe(11_000_000, Answer::Served);
    run.assert_violation("P5", "served a request at 11.000 s");
}

#[test]
fn transaction_with_no_outcome_or_two_breaks_p5() {
    let mut run = Run::new();
    run.add_event(Event::Transaction(3, Outcome::Refused));
    run.assert_violation("P5", "1 of host 0's");
    run.history.events.retain(|event| !matches!(event, Event::Transaction(5, _)));
    run.assert_violation("P5", "2 of host 0's");
}

#[test]
fn transaction_in_two_blocks_is_a_violation() {
    let mut run = Run::new();
    run.add_event(Event::Duplicate(3, Outcome::Proven(1, 1, 3)));
    assert_eq!(run.summarize().violations, []);
    run.add_event(Event::Duplicate(4, Outcome::Proven(1, 2, 0)));
    run.assert_violation("transactions", "[(1, 4), (2, 0)]");
    run.add_event(Event::RepeatedTransaction(Hash::default(), [1, 2]));
    run.assert_violation("transactions", "is in the blocks [1, 2]");
}

#[test]
fn completed_fraction_below_its_limit_is_missed() {
    let mut run = Run::new();
    run.history.header.scenario.expect.min_completed_transaction_fraction = Some(0.25);
    let required_count = run.summarize().transactions.scheduled.div_ceil(4);
    for (completed_count, is_met) in [(required_count, true), (required_count - 1, false)] {
        run.refuse_transactions_from(completed_count);
        assert_eq!(run.summarize().expectations[0].is_met, is_met, "{completed_count} completed");
    }
    run.history.header.scenario.load.transactions_per_second = 0.0;
    assert_eq!(run.summarize().expectations, []);
}

#[test]
fn refusal_of_every_transaction_fails_every_fault_scenario() {
    let mut run = Run::new();
    run.refuse_transactions_from(0);
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/faults");
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        run.history.header.scenario.expect = Scenario::read(&path, &[]).unwrap().expect;
        let text = format_summary(&run.summarize());
        let expected = "min_completed_transaction_fraction = 0.25: MISSED, measured 0.000";
        assert!(text.contains(expected), "{}: {text}", path.display());
    }
}

#[test]
fn exit_with_an_error_or_a_crash_is_a_violation_unless_the_history_is_unfinished() {
    for wait_status in [1 << 8, 101 << 8, 6, 11] {
        let mut run = Run::new();
        run.add_exit(wait_status);
        run.assert_violation("availability", "validator 2 exited by itself at 1.000 s");
        run.history.events.retain(|event| !matches!(event, Event::Finished));
        assert_eq!(run.summarize().violations, []);
    }
}

#[test]
fn exit_after_an_external_signal_is_reported_without_a_violation() {
    let mut run = Run::new();
    [0, 2, 9, 15].into_iter().for_each(|wait_status| run.add_exit(wait_status));
    let summary = run.summarize();
    assert_eq!((summary.unexpected_exits.len(), summary.violations), (4, vec![]));
}

#[test]
fn costs_have_no_value_without_statistics_or_without_a_block() {
    let mut run = Run::new();
    let assert_costs = |run: &Run, combine_cost: &str, validator_cost: &str| {
        let text = format_summary(&run.summarize());
        assert!(text.contains(&format!("combine: {combine_cost}")), "{text}");
        assert!(text.contains(&format!("a validator and block: {validator_cost}")), "{text}");
    };
    assert_costs(&run, "no value (no validator statistics)", "no value (no validator statistics)");
    assert!(run.summarize().combine.cpu_ms_per_block.is_sign_positive());
    run.add_event(Event::HostUsage(HostUsage { span_s: 2.0, ..Default::default() }));
    let usage = ValidatorUsage { running_s: 2.0, cpu_us: 8000, ..Default::default() };
    run.add_event(Event::ValidatorUsage(Box::new(usage)));
    assert_costs(&run, "0.0 ms a block", "CPU 2.00 ms");
    run.remove_observations(|_| true);
    assert_costs(&run, "no value (no block", "no value (no block");
}

#[test]
fn first_refusal_after_three_seconds_is_no_violation_unless_a_late_probe_was_served() {
    let mut run = Run::new();
    run.lose_quorum(2_000_000);
    run.add_probe(5_000_000, Answer::Served);
    run.add_probe(5_201_000, Answer::Refused);
    let summary = run.summarize();
    assert_eq!((summary.violations, summary.outages[0].refusal_s), (vec![], Some(3.202)));
    run.add_probe(5_000_001, Answer::Served);
    run.assert_violation("P5", "served a request");
}

#[test]
fn histories_of_different_runs_are_refused() {
    let history = Run::new().history;
    let mut other = history.clone();
    other.header.scenario.seed += 1;
    assert!(Recording::new(vec![history, other]).err().unwrap().to_string().contains("different runs"));
}

#[test]
fn history_that_ends_in_the_middle_of_a_line_is_read_up_to_that_line() {
    let History { header, events } = Run::new().history;
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    writeln!(encoder, "{}", serde_json::json!(header)).unwrap();
    events[..3].iter().for_each(|event| writeln!(encoder, "{}", serde_json::json!(event)).unwrap());
    write!(encoder, "{:.40}", serde_json::json!(events[3]).to_string()).unwrap();
    encoder.flush().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, encoder.get_ref()).unwrap();
    assert_eq!(History::read(file.path()).unwrap().events.len(), 3);
}
