//! A fault, a catch-up, a change or a result that was not observed is unverified.

use tiercert_bench::{
    format_summary,
    history::{Answer, Event, Request},
    scenario::Scenario,
};
use tiercert_crypto::testing::TestChain;
use tiercert_types::Level;

use crate::support::Run;

const KILL: &str = "{ kind = 'kill', target.validator = 3, at_s = 0.5, duration_s = 0.5 }";

fn list_unverified(run: &Run) -> Vec<String> {
    let summary = run.summarize();
    assert_eq!(summary.violations, []);
    summary.unverified.into_iter().map(|entry| entry.message).collect()
}

#[test]
fn catch_up_that_was_not_observed_is_unverified() {
    let mut run = Run::new();
    run.inject_fault(KILL, &[3], 500_000, Some(1_000_000));
    let expected = "nodes [3] were not seen to catch up after the kill at 0.500 s, which ended at 1.000 s";
    assert_eq!(list_unverified(&run), [expected]);
    run.add_event(Event::CaughtUp { fault: 0, time_us: 1_500_000 });
    assert_eq!(list_unverified(&run), [""; 0]);
}

#[test]
fn target_that_serves_a_block_from_after_the_fault_has_caught_up() {
    for (height, is_caught_up) in [(2, false), (3, true)] {
        let mut run = Run::new();
        run.inject_fault(&KILL.replace("validator = 3", "validator = 2"), &[2], 500_000, Some(1_000_000));
        let block = Some((height, run.get_observation(Level::Full, height).finality.block_hash));
        run.add_request(3_000_000, Request::Latest(Level::Full), Answer::Served).block = block;
        let messages = list_unverified(&run);
        assert_eq!(messages.is_empty(), is_caught_up, "{messages:?}");
    }
}

#[test]
fn later_fault_excuses_only_the_catch_up_of_its_own_targets_and_only_if_it_starts_soon() {
    for kind in ["'kill'", "'partition', direction = 'outbound'", "'clock_skew', offset_ms = 5000"] {
        for (pending_nodes, start_us, is_excused) in
            [(vec![3], 1_200_000, true), (vec![2, 3], 1_200_000, false), (vec![3], 11_600_000, false)]
        {
            let mut run = Run::with_slots(&Vec::from_iter(0..24));
            run.inject_fault(
                &format!("{KILL}, {{ kind = {kind}, target.validator = 3 }}"),
                &[2, 3],
                900_000,
                Some(1_000_000),
            );
            run.add_event(Event::FaultStarted { fault: 1, time_us: Some(start_us), targets: vec![3] });
            run.add_event(Event::PendingCatchUp { fault: 0, nodes: pending_nodes });
            assert_eq!(list_unverified(&run).is_empty(), is_excused, "{kind} at {start_us}");
        }
    }
}

#[test]
fn fault_that_hit_no_node_is_unverified() {
    let mut run = Run::new();
    run.inject_fault("{ kind = 'withhold', target.role = 'relay', at_s = 1 }", &[], 1_000_000, None);
    assert_eq!(list_unverified(&run), ["the withhold at 1.000 s was applied to no node"]);
}

#[test]
fn each_change_without_a_block_of_its_epoch_is_unverified() {
    let mut run = Run::new();
    run.override_scenario(&["changes=[{ at_s = 1, validators = 4 }, { at_s = 1, validators = 4 }]"]);
    let messages = list_unverified(&run);
    assert!(messages.len() == 2 && messages[1].contains("no block of epoch 2"), "{messages:?}");
}

#[test]
fn results_that_no_block_certified_are_unverified() {
    let mut run = Run::new();
    run.override_scenario(&["application.command=example"]);
    assert!(list_unverified(&run)[0].contains("final transactions got a certified result"));
    run.add_event(Event::Executed(0, 7000, 0));
    assert_eq!(list_unverified(&run), [""; 0]);
    let summary = run.summarize();
    let expected =
        format!("results: 1 succeeded, 0 failed, {} timed out", summary.transactions.completed - 1);
    assert!(format_summary(&summary).contains(&expected));
    run.add_event(Event::PendingResults(vec![1, 2]));
    assert!(list_unverified(&run)[0].contains("applications of nodes [1, 2]"));
}

#[test]
fn results_that_stopped_before_a_lasting_outage_are_unverified() {
    // The last block is saved at 9.8 s.
    for (last_progress_us, is_verified) in [(2_000_000, false), (6_000_000, false), (6_500_000, true)] {
        let mut run = Run::with_slots(&Vec::from_iter(0..20));
        run.override_scenario(&["application.command=example"]);
        run.add_event(Event::Executed(0, 7000, 0));
        run.lose_quorum(9_900_000);
        for (app_height, sent_us) in [(1, 0), (4, last_progress_us), (4, 11_000_000), (1, 12_000_000)] {
            run.add_event(Event::CertifiedResult { app_height, sent_us, ended_us: sent_us + 1000 });
        }
        let messages = list_unverified(&run);
        assert_eq!(messages.is_empty(), is_verified, "{messages:?}");
        assert!(messages.iter().all(|message| message.contains("no result after app_height 4")));
    }
}

#[test]
fn slow_target_must_catch_up_unless_its_delay_reaches_the_staleness_bound() {
    for (delay_ms, is_excused) in [(2999, false), (3000, true)] {
        let mut run = Run::new();
        let faults = format!("{KILL}, {{ kind = 'slow', target.validator = 3, delay_ms = {delay_ms} }}");
        run.inject_fault(&faults, &[3], 500_000, Some(1_000_000));
        run.add_event(Event::FaultStarted { fault: 1, time_us: None, targets: vec![3] });
        assert_eq!(list_unverified(&run).is_empty(), is_excused, "{delay_ms} ms");
    }
}

#[test]
fn follower_must_catch_up_unless_all_its_upstreams_are_down() {
    for (killed_nodes, is_excused) in [([0, 1, 2], true), ([0, 1, 9], false)] {
        let mut run =
            Run::with_joiners(&[(TestChain::new(10, 1), &[0, 1, 2, 3])], [].into(), &["followers=1"]);
        let kills = killed_nodes.map(|node| format!("{{ kind = 'kill', target.validator = {node} }}"));
        let faults =
            format!("{}, {}", KILL.replace("validator = 3", "group = 'followers'"), kills.join(", "));
        let keys = format!("validators = 10\nfollowers = 3\nfaults = [{faults}]");
        run.history.header.scenario.faults = Scenario::parse(&keys, &[]).unwrap().faults;
        run.add_event(Event::FaultStarted { fault: 0, time_us: Some(500_000), targets: vec![10] });
        run.add_event(Event::FaultEnded { fault: 0, time_us: 1_000_000 });
        for (fault, node) in (1..).zip(killed_nodes) {
            run.add_event(Event::FaultStarted { fault, time_us: None, targets: vec![node] });
        }
        let is_blamed = list_unverified(&run).iter().any(|message| message.contains("nodes [10]"));
        assert_eq!(is_blamed, !is_excused, "{killed_nodes:?}");
    }
}

#[test]
fn fraction_that_rounds_to_no_node_is_unverified() {
    for (fraction, expected_count) in [(0.1, 1), (0.0, 0)] {
        let mut run = Run::new();
        let fault = format!("{{ kind = 'kill', target.fraction = {fraction}, at_s = 1 }}");
        run.inject_fault(&fault, &[], 1_000_000, None);
        assert_eq!(list_unverified(&run), vec!["the kill at 1.000 s was applied to no node"; expected_count]);
    }
}
