//! What stays judged after a step of a host's clock.

use tiercert_bench::history::{Answer, Event, History};
use tiercert_report::results::Summary;

use crate::support::{Run, summarize_histories};

const SMALL_STEP: Event = Event::ClockStep { time_us: -100_000, step_us: 21_000 };

#[test]
fn small_step_leaves_refusals_judged_with_its_size_as_a_margin() {
    let mut run = Run::new();
    run.add_event(SMALL_STEP);
    run.lose_quorum(2_000_000);
    run.add_probe(5_021_000, Answer::Served);
    let Summary { violations, unverified, .. } = run.summarize();
    assert_eq!((violations, unverified), (vec![], vec![]));
    run.add_probe(5_021_001, Answer::Served);
    run.assert_violation("P5", "served a request");
}

#[test]
fn small_step_leaves_halts_judged() {
    let mut run = Run::with_slots(&[0, 60]);
    run.add_event(SMALL_STEP);
    run.assert_violation("availability", "halted");
}

#[test]
fn any_step_leaves_the_store_votes_at_the_end_judged() {
    for step_us in [21_000, -1_000_000_000, 1_000_000_000] {
        let mut run = Run::new();
        run.add_event(Event::ClockStep { time_us: -100_000, step_us });
        run.assert_no_violation();
        run.shorten_disk(1, 3);
        run.assert_violation("P4", "validator 1 signed height 4 as saved");
    }
}

/// Both hosts lose power after height 4 was saved. Their audits find `audited_height` on the disk of validator 1, and they
/// rejoin with clocks that show `join_time_us` and are then stepped by `step_us`.
fn list_power_cut_histories(audited_height: u64, join_time_us: i64, step_us: i64) -> Vec<History> {
    let mut run = Run::new();
    let is_disk = |event: &Event| matches!(event, Event::Disk { .. });
    let final_disks = Vec::from_iter(run.history.events.iter().filter(|event| is_disk(event)).cloned());
    run.shorten_disk(1, audited_height);
    run.history.events.retain(|event| *event != Event::Finished);
    let mut histories = Vec::new();
    for mut first in run.split_history() {
        let (mut audit, mut rejoin) = (first.clone(), first.clone());
        first.events.retain(|event| !is_disk(event));
        audit.events.retain(is_disk);
        (rejoin.header.has_joined_late, rejoin.header.join_time_us) = (true, Some(join_time_us));
        rejoin.events = vec![Event::ClockStep { time_us: join_time_us, step_us }, Event::Finished];
        rejoin.events.extend(final_disks.iter().filter(|_| first.header.host == 0).cloned());
        histories.extend([first, audit, rejoin]);
    }
    histories.iter_mut().zip(1..).for_each(|(history, id)| history.header.id = Some(id));
    histories
}

#[test]
fn power_cut_of_all_hosts_has_a_verdict_on_p4_whatever_the_clocks_do_afterwards() {
    for (join_time_us, step_us) in [(9_000_000, 21_000), (9_000_000, -3_600_000_000), (100_000, 9_000_000)] {
        let summarize = |height| summarize_histories(list_power_cut_histories(height, join_time_us, step_us));
        let Summary { violations, unverified, .. } = summarize(4);
        assert_eq!(violations, []);
        let expected_promises = if step_us == 21_000 { &[][..] } else { &["P5"] };
        assert_eq!(Vec::from_iter(unverified.iter().map(|entry| &entry.promise)), expected_promises);
        let violations = summarize(3).violations;
        assert!(
            violations.iter().any(|entry| entry.message.contains("validator 1 signed height 4")),
            "{step_us}: {violations:?}"
        );
    }
}
