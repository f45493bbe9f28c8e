//! P4, and blocks that the disks lack. Validators 0 and 1 sign every saved certificate.

use tiercert_bench::history::Event;
use tiercert_types::Level;

use crate::support::{FIRST_SLOT, Run, SLOT_US, summarize_histories};

fn add_kill_audit(run: &mut Run, time_us: i64, height: u64) {
    let block_hash = run.get_observation(Level::Full, height).finality.block_hash;
    run.add_event(Event::DiskAtKill { validator: 0, time_us, height, block_hash });
}

#[test]
fn saved_block_with_f_votes_or_on_f_disks_breaks_p4() {
    let mut run = Run::new();
    (2..4).for_each(|index| run.shorten_disk(index, 3));
    run.assert_no_violation();
    run.shorten_disk(1, 3);
    run.assert_violation("P4", "found on 1 disks");
    run.get_observation(Level::Saved, 1).finality.saved.as_mut().unwrap().signers.remove(0);
    run.assert_violation("P4", "does not verify");
}

#[test]
fn disk_with_injected_damage_is_no_holder_although_its_vote_is_excused() {
    let mut run = Run::new();
    (0..2).for_each(|validator| run.add_event(Event::InjectedDamage { validator, intact_height: 1 }));
    run.assert_no_violation();
    run.add_event(Event::InjectedDamage { validator: 2, intact_height: 1 });
    run.assert_violation("P4", "found on 1 disks, not on 2");
}

#[test]
fn unaudited_disks_are_not_holders() {
    let mut run = Run::new();
    run.history.events.retain(|event| !matches!(event, Event::Disk { validator: 1.., .. }));
    run.assert_violation("P4", "found on 1 disks, not on 2, and 3 disks were not audited");
    run.history.events.retain(|event| !matches!(event, Event::Finished));
    let summary = run.summarize();
    assert_eq!((summary.violations, summary.unverified.len()), (vec![], 1));
}

#[test]
fn erased_disk_is_a_holder_only_if_it_held_the_block_at_its_kill() {
    let mut run = Run::new();
    run.inject_fault(r#"{ kind = "wipe_disk", target.count = 0 }"#, &[0], 2_000_000, Some(2_100_000));
    [0, 2, 3].into_iter().for_each(|index| run.shorten_disk(index, 1));
    run.assert_violation("P4", "found on 1 disks");
    add_kill_audit(&mut run, 2_000_000, 4);
    run.assert_no_violation();
}

#[test]
fn store_vote_for_a_block_that_the_disk_lacks_at_the_kill_breaks_p4() {
    let create_run = |audited_height| {
        let mut run = Run::new();
        run.inject_fault(r#"{ kind = "kill", target.count = 0 }"#, &[0], 900_000, Some(2 * SLOT_US));
        add_kill_audit(&mut run, 900_000, audited_height);
        run
    };
    create_run(2).assert_no_violation();
    create_run(1)
        .assert_violation("P4", "validator 0 signed height 2 as saved, but its disk ended at height 1");
}

#[test]
fn store_vote_for_a_block_that_the_disk_lacks_at_the_end_breaks_p4() {
    let mut run = Run::new();
    run.shorten_disk(1, 3);
    run.assert_violation("P4", "validator 1 signed height 4 as saved");
}

#[test]
fn preliminary_block_that_is_replaced_unobserved_breaks_p1() {
    let mut run = Run::new();
    run.remove_observations(|other| other.finality.header.height > 1 || other.level > Level::Preliminary);
    run.assert_no_violation();
    let replacement = run.chain.build_final_block(None, FIRST_SLOT + 1, &[]);
    run.add_event(Event::StoredBlock(1, replacement.block.hash));
    run.assert_violation("P1", "height 1 has different blocks");
}

#[test]
fn last_audit_of_a_disk_counts_in_any_order_of_the_files() {
    let mut run = Run::new();
    let mut finished = run.history.clone();
    (0..4).for_each(|index| run.shorten_disk(index, 2));
    let mut audit = run.history;
    audit.events.retain(|event| matches!(event, Event::Disk { .. }));
    for (audit_id, expected_count) in [(3, 0), (1, 4)] {
        (finished.header.id, audit.header.id) = (Some(2), Some(audit_id));
        for histories in [[&finished, &audit], [&audit, &finished]] {
            let summary = summarize_histories(histories.map(Clone::clone).into());
            assert_eq!(
                (summary.saved_disk_count, summary.violations.is_empty()),
                (expected_count, expected_count > 0)
            );
        }
    }
}

#[test]
fn host_that_rejoins_is_judged_by_the_audits_before_and_after_its_join() {
    // Heights 1 and 2 are saved before the join, 3 has its slot before the join, and 4 after it.
    let list_messages = |audited_height, final_height| {
        let mut run = Run::new();
        run.history.events.retain(|event| *event != Event::Finished);
        let mut histories = vec![run.history.clone()];
        histories[0].events.retain(|event| !matches!(event, Event::Disk { .. }));
        for (height, join_time_us) in [(audited_height, None), (final_height, Some(2 * SLOT_US + 1))] {
            run.shorten_disk(1, height);
            let mut history = run.history.clone();
            history.events.retain(|event| matches!(event, Event::Disk { .. }));
            (history.header.has_joined_late, history.header.join_time_us) =
                (join_time_us.is_some(), join_time_us);
            histories.push(history);
        }
        histories.iter_mut().zip(1..).for_each(|(history, id)| history.header.id = Some(id));
        Vec::from_iter(summarize_histories(histories).violations.into_iter().map(|entry| entry.message))
    };
    assert_eq!(list_messages(2, 4), [""; 0]);
    assert_eq!(
        list_messages(1, 4),
        [
            "validator 1 signed height 2 as saved, but its disk ended at height 1 before its host rejoined at 1.000 s"
        ]
    );
    assert_eq!(
        list_messages(2, 3),
        ["validator 1 signed height 4 as saved, but its disk ended at height 3 at the end"]
    );
}

#[test]
fn pruning_beyond_the_archive_or_within_the_retention_breaks_p4() {
    let create_run = |retain_blocks, archived_height| {
        let mut run = Run::new();
        let scenario = &mut run.history.header.scenario;
        (scenario.archives, scenario.retain_blocks) = (1, Some(retain_blocks));
        let block_hash = run.get_observation(Level::Full, archived_height).finality.block_hash;
        run.add_event(Event::Disk { validator: 4, height: archived_height, block_hash });
        run.add_event(Event::PrunedDisk { validator: 0, earliest_height: 3 });
        run
    };
    create_run(2, 2).assert_no_violation();
    create_run(2, 1).assert_violation("P4", "node 0 has pruned height 2, but the archives end at height 1");
    create_run(3, 2).assert_violation("P4", "but the retention begins after height 1");
}
