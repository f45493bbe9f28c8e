//! A fixed set of random campaigns.

use std::ops::Range;

use tiercert_sim::campaign::{Options, run_seed, run_seeds};

fn assert_seeds_pass(seeds: Range<u64>, options: Options) {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let (summaries, failures) = run_seeds(seeds.clone(), options, thread_count, 1);
    if let Some((seed, violation)) = failures.first_key_value() {
        panic!("seed {seed}: {violation}");
    }
    let block_count: usize = summaries.iter().map(|summary| summary.block_count).sum();
    assert!(block_count > 2 * seeds.count(), "the seeds finalized only {block_count} blocks");
}

#[test]
fn promises_hold_under_random_faults() {
    assert_seeds_pass(0..300, Options::default());
}

#[test]
fn promises_hold_under_random_faults_with_real_bls() {
    assert_seeds_pass(0..4, Options { bls: true, ..Options::default() });
}

#[test]
fn promises_hold_under_random_faults_with_slow_dead_and_diverging_applications() {
    assert_seeds_pass(0..150, Options { application: true, ..Options::default() });
}

#[test]
fn same_seed_gives_the_same_trace() {
    let run = |seed| run_seed(seed, Options::default()).unwrap();
    let summaries: Vec<_> = (0..30).map(run).collect();
    assert_eq!(summaries, (0..30).map(run).collect::<Vec<_>>());
    assert!(summaries.windows(2).all(|pair| pair[0].trace_digest != pair[1].trace_digest));
}

/// A change of timing can hide the cause of this seed, so `floods.rs` has a scenario for it.
#[test]
fn false_reports_beside_twins_do_not_delay_merges() {
    assert_seeds_pass(94_018_783..94_018_784, Options::default());
}

/// Six validators follow the rules of a large set. One is inactive and another is down, which leaves four mergers.
#[test]
fn backlog_is_merged_by_fewer_than_t_mergers() {
    assert_seeds_pass(150_000_710..150_000_711, Options::default());
}

/// A known issue: `journal/bug-limited-faulty-source-delays-inclusion.md`.
#[test]
#[should_panic(expected = "of process 9 missed over 2 blocks of correct proposers")]
fn faulty_source_with_an_open_limited_batch_does_not_delay_inclusion() {
    assert_seeds_pass(160_002_807..160_002_808, Options::default());
}

/// A known issue: `journal/bug-flood-during-halt-exceeds-heap-bound.md`.
#[test]
#[should_panic(expected = "Memory violated")]
fn flood_of_tiny_transactions_during_a_halt_stays_within_the_heap_bound() {
    assert_seeds_pass(160_004_725..160_004_726, Options::default());
}

/// A known issue: `journal/bug-restarted-source-loses-stream-offset.md`.
#[test]
#[should_panic(expected = "of process 4 missed over 2 blocks of correct proposers")]
fn restart_of_an_idle_source_does_not_delay_inclusion() {
    assert_seeds_pass(160_017_852..160_017_853, Options::default());
}

/// A known fault of the checker: `journal/bug-checker-misses-routed-votes.md`.
#[test]
#[should_panic(expected = "before it was durable with its block and proofs")]
fn checker_counts_a_vote_that_travels_only_on_a_route() {
    assert_seeds_pass(160_017_646..160_017_647, Options::default());
}
