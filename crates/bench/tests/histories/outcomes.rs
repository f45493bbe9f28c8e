//! A fault, a catch-up, a change or a result that was not observed is unverified.

use tiercert_bench::{
    format_summary,
    history::{Answer, Event, Request},
};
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
