//! Histories of a planned change, with joiners, leavers and a follower.

use std::sync::Arc;

use tiercert_bench::{
    format_summary,
    history::{Acceptance, Answer, Event, Request},
};
use tiercert_crypto::testing::TestChain;
use tiercert_report::results::EpochSummary;
use tiercert_types::{Epoch, Genesis, Hash, Level};

use crate::support::{Run, SLOT_US};

const LEAVER: u32 = 0;
const MEMBER: u32 = 2;
const JOINER: u32 = 4;
const FOLLOWER: u32 = 6;
const LAST_HEIGHT: u64 = 30;
const KILL: &str = r#"{ kind = "kill", target.count = 0 }"#;

/// Returns a run of 15 s. Epoch 1 has the nodes 2 to 5, and starts with height 5 at 2 s.
fn create_run() -> Run {
    let chain = TestChain::new(4, 1);
    let mut next = chain.create_successor(4);
    let mut genesis = Genesis::clone(&next.genesis);
    for (index, node) in [(0, 2), (1, 3)] {
        genesis.validators[index].vote_key = chain.genesis.validators[node].vote_key;
        next.vote_secrets[index] = chain.vote_secrets[node].clone();
    }
    let joiner_keys = [(4, genesis.validators[2].vote_key), (5, genesis.validators[3].vote_key)].into();
    next.genesis = Arc::new(genesis);
    let epochs = [(chain, &[0, 1, 2, 3][..]), (next, &Vec::from_iter(4..LAST_HEIGHT))];
    let overrides = ["followers=1", "changes=[{ at_s = 1, validators = 4, replace = 2 }]"];
    let mut run = Run::with_joiners(&epochs, joiner_keys, &overrides);
    run.add_event(Event::Approvals { epoch: Epoch(1), time_us: 1_000_000 });
    for height in 1..=LAST_HEIGHT {
        let block_hash = run.get_observation(Level::Full, height).finality.block_hash;
        run.add_event(Event::StoredBlock(height, block_hash));
    }
    (JOINER..=FOLLOWER).for_each(|node| run.shorten_disk(node, LAST_HEIGHT));
    run
}

/// Adds a probe at `sent_us` that `node` answers with `height`.
fn add_answer(run: &mut Run, node: u32, sent_us: i64, request: Request, height: u64) {
    let block_hash = run.get_observation(Level::Full, height).finality.block_hash;
    let probe = run.add_request(sent_us, request, Answer::Served);
    (probe.validator, probe.block) = (node, Some((height, block_hash)));
}

#[test]
fn summary_lists_the_epochs_and_divides_the_rounds() {
    let mut run = create_run();
    run.history.header.scenario.expect.max_activation_s = Some(2.0);
    let summary = run.summarize();
    let expected = [(0, 1, 0.0, None), (1, 5, 1.201, Some(1.0))].map(
        |(epoch, first_height, activation_s, approval_time_s)| EpochSummary {
            epoch,
            validators: 4,
            first_height,
            activation_s: Some(activation_s),
            approval_time_s,
        },
    );
    assert_eq!((&summary.epochs[..], &summary.violations[..]), (&expected[..], &[][..]));
    assert!(summary.expectations[0].is_met);
    let text = format_summary(&summary);
    for line in
        ["epoch 0, 4 validators: 2 rounds", "change to epoch 1: 3 rounds", "epoch 1, 4 validators: 25 rounds"]
    {
        assert!(text.contains(line), "{text}");
    }
}

#[test]
fn a_change_without_an_epoch_is_shown_and_misses_its_limit() {
    let mut run = Run::new();
    run.override_scenario(&["changes=[{ at_s = 1, validators = 4 }]", "expect.max_activation_s=1000"]);
    run.add_event(Event::Approvals { epoch: Epoch(1), time_us: 1_000_000 });
    let summary = run.summarize();
    assert_eq!((summary.epochs.len(), summary.expectations[0].is_met), (1, false));
    let text = format_summary(&summary);
    assert!(
        text.contains("unfinished change: 2 rounds") && text.contains("at 1.0 s is UNFINISHED"),
        "{text}"
    );
}

#[test]
fn an_epoch_with_other_validators_than_its_change_breaks_p1() {
    let mut run = create_run();
    let keys = &mut run.history.header.joiner_keys;
    *keys = [(4, keys[&5]), (5, keys[&4])].into();
    run.assert_violation("P1", "epoch 1 has other validators");
}

#[test]
fn another_block_on_any_kind_of_node_breaks_p1() {
    for validator in [LEAVER, JOINER, FOLLOWER] {
        let mut run = create_run();
        run.add_event(Event::DiskAtKill { validator, time_us: 0, height: 4, block_hash: Hash::default() });
        run.assert_violation("P1", "height 4 has different blocks");
    }
}

#[test]
fn a_bad_certificate_of_the_new_epoch_breaks_p2_or_p3() {
    let mut run = create_run();
    let old = run.get_observation(Level::Full, 4).finality.clone();
    run.get_observation(Level::Full, 5).finality.full = old.full;
    run.get_observation(Level::Preliminary, 5).finality.preliminary = old.preliminary;
    run.assert_violation("P2", "height 5 at level full");
    run.assert_violation("P3", "height 5 at level preliminary");
}

#[test]
fn a_follower_that_served_a_saved_block_and_lacks_it_breaks_p4() {
    let mut run = create_run();
    add_answer(&mut run, FOLLOWER, 3_000_000, Request::Finality(Level::Saved, 6), 6);
    run.shorten_disk(FOLLOWER, 6);
    run.assert_no_violation();
    run.shorten_disk(FOLLOWER, 5);
    run.assert_violation("P4", "follower 6 served height 6 as saved");
    run.inject_fault(r#"{ kind = "wipe_disk", target.count = 0 }"#, &[FOLLOWER], 4_000_000, Some(5_000_000));
    run.assert_no_violation();
}

#[test]
fn a_node_outside_the_set_may_be_as_stale_as_a_follower_and_no_more() {
    // A client has height 12 at 5.6 s.
    for (node, limit_us) in
        [(MEMBER, 3_000_000), (JOINER, 3_000_000), (LEAVER, 4_200_000), (FOLLOWER, 4_200_000)]
    {
        let (mut run, request) = (create_run(), Request::Latest(Level::Preliminary));
        add_answer(&mut run, node, 5_600_000 + limit_us, request, 11);
        run.assert_no_violation();
        add_answer(&mut run, node, 5_600_001 + limit_us, request, 11);
        run.assert_violation("answers", &format!("validator {node} served height 11 as the latest"));
    }
}

#[test]
fn any_kind_of_node_that_serves_in_an_outage_breaks_p5() {
    let outage_us = LAST_HEIGHT as i64 * SLOT_US;
    for (node, limit_us) in [(JOINER, 3_000_000), (LEAVER, 4_200_000), (FOLLOWER, 4_200_000)] {
        let mut run = create_run();
        run.inject_fault(KILL, &[3, 5], outage_us, None);
        add_answer(&mut run, node, outage_us + limit_us, Request::default(), LAST_HEIGHT);
        run.assert_no_violation();
        add_answer(&mut run, node, outage_us + limit_us + 1, Request::default(), LAST_HEIGHT);
        run.assert_violation("P5", &format!("validator {node} served a request"));
    }
}

#[test]
fn a_partition_cuts_a_joiner_off_from_the_start_of_its_epoch() {
    let mut run = create_run();
    run.inject_fault(r#"{ kind = "partition", target.count = 0 }"#, &[JOINER], -10_000_000, None);
    add_answer(&mut run, JOINER, 1_000_000, Request::default(), 2);
    run.assert_no_violation();
    add_answer(&mut run, JOINER, 6_000_000, Request::default(), 12);
    run.assert_violation("P5", "validator 4 served a request at 6.000 s without a quorum since 1.700 s");
}

#[test]
fn an_accepted_transaction_may_be_missing_only_after_a_fault_that_can_hit_it() {
    for (validator, depends_on_upstream) in
        [(MEMBER, false), (LEAVER, true), (JOINER, true), (FOLLOWER, true)]
    {
        let mut run = create_run();
        // The second one expires after the last block.
        for (sent_us, token) in [(1_600_000, 7), (5_000_000, 8)] {
            run.add_event(Event::Accepted(Acceptance { validator, sent_us, token }));
        }
        run.assert_violation(
            "transactions",
            &format!("validator {validator} accepted a transaction at 1.600 s"),
        );
        for (target, start_us, is_exempt) in [
            (validator, 2_000_000, true),
            (validator, 13_000_000, false),
            (3, 2_000_000, depends_on_upstream),
            (3, 0, false),
        ] {
            let mut faulty = Run { chain: run.chain.clone(), history: run.history.clone() };
            faulty.inject_fault(KILL, &[target], start_us, None);
            assert_eq!(
                faulty.summarize().violations.is_empty(),
                is_exempt,
                "{validator} {target} {start_us}"
            );
        }
        run.add_event(Event::StoredTokens(vec![7]));
        run.assert_no_violation();
    }
}

#[test]
fn a_transaction_with_proofs_in_two_epochs_is_a_violation() {
    let mut run = create_run();
    run.add_event(Event::Duplicate(0, tiercert_bench::history::Outcome::Proven(5000, 5, 0)));
    run.assert_violation("transactions", "has proofs for (height, index) [(1, 0), (5, 0)]");
}

#[test]
fn acceptance_in_blocks_that_no_audit_has_read_is_unverified() {
    let mut run = create_run();
    run.add_event(Event::Accepted(Acceptance { validator: MEMBER, sent_us: 1_600_000, token: 7 }));
    run.history.events.retain(|event| !matches!(event, Event::StoredBlock(..8, _)));
    let summary = run.summarize();
    assert_eq!(summary.violations, []);
    assert!(
        summary.unverified[0].message.contains("no audit has read the blocks"),
        "{:?}",
        summary.unverified
    );
}
