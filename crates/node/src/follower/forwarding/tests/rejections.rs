//! The order of a client whose transactions some upstreams reject.

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

impl Fixture {
    /// Returns whether the batch was strict.
    #[track_caller]
    fn answer_strictly(&mut self, upstream: usize, numbers: &[u32], answers: &[Answer]) -> bool {
        let batch = self.expect_batch(upstream, numbers);
        self.forwarder.finish_batch(batch.key, answers, self.process_id, self.context);
        is_strict_batch(batch.via.as_bytes())
    }
}

#[test]
fn rejected_transaction_is_refused_only_if_no_later_one_was_passed_on() {
    let mut fixture = Fixture::new(10, 0..0);
    let mut reply = fixture.submit(0..4);
    for upstream in 0..3 {
        let answers = [Rejected, Unavailable, Unavailable, Unavailable];
        assert!(fixture.answer_strictly(upstream, &[0, 1, 2, 3], &answers));
    }
    assert!(!fixture.answer_strictly(2, &[1, 2, 3], &[Rejected, Accepted, Rejected]));
    assert_eq!(
        reply.try_recv().unwrap(),
        [Outcome::Unknown, Outcome::Unknown, Outcome::Accepted, NO_UPSTREAM]
    );
    fixture.expect_no_batch();
    let mut reply = fixture.submit(0..1);
    assert!(fixture.answer_strictly(2, &[0], &[Accepted]));
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Accepted]);
}

#[test]
fn rejected_accepted_transaction_holds_back_the_later_ones_until_it_is_evicted() {
    let mut fixture = Fixture::new(1, 0..2);
    for _ in 0..100 {
        assert!(fixture.answer_strictly(0, &[0, 1], &[Rejected, Unavailable]));
        fixture.advance_time(2000);
        fixture.add_block(0, 0..0);
    }
    fixture.forwarder.evict_transaction(build_transaction(0, 4).compute_id());
    fixture.add_block(0, 0..0);
    fixture.answer_batch(0, &[1], &[Accepted]);
}

#[test]
fn transaction_that_an_upstream_has_skipped_is_not_reported_as_accepted_and_goes_to_the_next() {
    let mut fixture = Fixture::new(2, 0..0);
    let mut reply = fixture.submit(0..2);
    fixture.answer_batch(0, &[0, 1], &[Rejected, Accepted]);
    fixture.answer_batch(1, &[0, 1], &[Accepted; 2]);
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Unknown, Outcome::Accepted]);
}

#[test]
fn strict_request_ends_at_a_rejection_and_leaves_only_accepted_entries() {
    let mut fixture = Fixture::new(1, 0..0);
    let mut reply = fixture.submit_from(CLIENT, "b,strict", 0..3);
    fixture.answer_batch(0, &[0, 1, 2], &[Accepted, Rejected, Unavailable]);
    let expected = [Outcome::Accepted, Outcome::Refused(Refusal::Rejected), NO_UPSTREAM];
    assert_eq!(reply.try_recv().unwrap(), expected);
    fixture.expect_no_batch();
    let mut reply = fixture.submit_from(CLIENT, "b,strict", 1..3);
    fixture.answer_batch(0, &[1, 2], &[Unknown; 2]);
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Unknown; 2]);
    fixture.advance_time(2000);
    assert!(fixture.answer_strictly(0, &[0], &[Accepted]));
}

#[test]
fn rejection_is_reported_to_a_follower_also_if_its_batch_is_not_strict() {
    for (via, expected) in [("b", Outcome::Refused(Refusal::Rejected)), ("", NO_UPSTREAM)] {
        let mut fixture = Fixture::new(1, 0..0);
        let mut reply = fixture.submit_from(CLIENT, via, 0..1);
        fixture.answer_batch(0, &[0], &[Rejected]);
        assert_eq!(reply.try_recv().unwrap(), [expected]);
    }
}

#[test]
fn skippable_entry_that_is_refused_without_a_rejection_does_not_block_a_later_request() {
    let mut fixture = Fixture::new(1, 0..0);
    fixture.submit(0..1);
    fixture.answer_batch(0, &[0], &[Unknown]);
    fixture.advance_time(250);
    fixture.answer_batch(0, &[0], &[Overloaded]);
    let mut reply = fixture.submit(1..2);
    assert!(!fixture.answer_strictly(0, &[0], &[Unavailable]));
    assert!(fixture.answer_strictly(0, &[0, 1], &[Unknown, Accepted]));
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Accepted]);
}

#[test]
fn rejected_accepted_transaction_goes_to_each_upstream_in_turn() {
    let mut fixture = Fixture::new(2, 0..2);
    for upstream in [0, 1, 0, 1, 0] {
        assert!(fixture.answer_strictly(upstream, &[0, 1], &[Rejected, Unavailable]));
        fixture.advance_time(2000);
    }
    fixture.answer_batch(1, &[0, 1], &[Accepted; 2]);
    fixture.expect_no_batch();
}

#[test]
fn rejected_entry_that_was_never_accepted_holds_back_nothing_after_a_restart_or_an_accepted_prefix() {
    let mut fixture = Fixture::new(1, 0..0);
    fixture.submit(0..2);
    fixture.answer_batch(0, &[0, 1], &[Rejected, Accepted]);
    fixture.forwarder.restart_streams(fixture.context);
    fixture.expect_batch(0, &[1]);

    let mut fixture = Fixture::new(2, 0..1);
    let mut reply = fixture.submit(1..3);
    (0..2)
        .for_each(|upstream| fixture.answer_batch(upstream, &[0, 1, 2], &[Accepted, Rejected, Unavailable]));
    fixture.answer_batch(1, &[2], &[Accepted]);
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Unknown, Outcome::Accepted]);
}

#[test]
fn dropped_transaction_is_withdrawn_unless_a_stream_holds_it() {
    let mut fixture = Fixture::new(1, 0..0);
    fixture.submit(0..3);
    fixture.answer_batch(0, &[0, 1, 2], &[Rejected, Rejected, Accepted]);
    fixture.submit_from(ClientId(2), "", 1..2);
    // The first withdrawal leaves the id, as it does while a request owns the transaction.
    for _ in 0..2 {
        fixture.advance_time(100);
        let mut withdrawn_ids = HashSet::new();
        fixture.forwarder.withdraw_dropped(fixture.context.now, |ids| withdrawn_ids = ids.clone());
        assert_eq!(withdrawn_ids, [build_transaction(0, 4).compute_id()].into());
    }
}

/// A correct upstream with its own minimum fee.
struct Upstream {
    rejected: BTreeSet<u32>,
    /// Like a gateway, it treats every batch as strict.
    is_always_strict: bool,
    pool: Vec<u32>,
}

impl Upstream {
    fn take_batch(&mut self, batch: &Batch) -> Vec<Answer> {
        let (is_strict, mut has_ended) =
            (self.is_always_strict || is_strict_batch(batch.via.as_bytes()), false);
        let answer_transaction = |number| {
            if has_ended {
                Unavailable
            } else if self.rejected.contains(&number) {
                has_ended = is_strict;
                Rejected
            } else {
                if !self.pool.contains(&number) {
                    self.pool.push(number);
                }
                Accepted
            }
        };
        batch.transactions.iter().map(get_number).map(answer_transaction).collect()
    }
}

/// Any of the upstreams may put its pool into a block, so each must hold a prefix of what the client was told.
#[test]
fn every_upstream_holds_a_prefix_of_the_accepted_transactions_through_rejections_and_lost_answers() {
    const TRANSACTION_COUNT: u32 = 24;
    let mut accepted_count = 0;
    for seed in 0..3000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut upstreams = Vec::from_iter((0..rng.random_range(1..6)).map(|_| Upstream {
            rejected: (0..TRANSACTION_COUNT).filter(|_| rng.random_bool(0.1)).collect(),
            is_always_strict: rng.random_bool(0.2),
            pool: Vec::new(),
        }));
        for number in (0..TRANSACTION_COUNT).filter(|_| rng.random_bool(0.1)) {
            upstreams.iter_mut().for_each(|upstream| _ = upstream.rejected.insert(number));
        }
        let (mut fixture, mut replies, mut open_batch) =
            (Fixture::new(upstreams.len(), 0..0), Vec::new(), None);
        let mut next_number = 0;
        for _ in 0..200 {
            match rng.random_range(0..16) {
                0 if next_number < TRANSACTION_COUNT => {
                    let numbers = next_number..next_number + rng.random_range(1..6);
                    next_number = numbers.end;
                    replies.push((numbers.clone(), fixture.submit(numbers)));
                }
                1 => fixture.add_block(0, 0..0),
                2 | 3 => fixture.advance_time(rng.random_range(0..500)),
                _ => match open_batch.take() {
                    None => open_batch = fixture.forwarder.start_batch(CONNECTION_LIMIT, fixture.context),
                    Some(batch) => {
                        let (fault, length) = (rng.random_range(0..10), batch.transactions.len());
                        let answers = match fault {
                            0 => vec![Unavailable; length],
                            1 => vec![Overloaded; length],
                            _ => upstreams[batch.upstream].take_batch(&batch),
                        };
                        let answers = if fault == 2 { vec![Unknown; length] } else { answers };
                        fixture.forwarder.finish_batch(
                            batch.key,
                            &answers,
                            fixture.process_id,
                            fixture.context,
                        );
                    }
                },
            }
        }
        fixture.advance_time(7000);
        let outcomes = BTreeMap::from_iter(
            replies.into_iter().flat_map(|(numbers, mut reply)| numbers.zip(reply.try_recv().unwrap())),
        );
        let is_accepted = |number: &&u32| outcomes[number] == Outcome::Accepted;
        let accepted = Vec::from_iter(outcomes.keys().filter(is_accepted));
        accepted_count += accepted.len();
        for Upstream { pool, .. } in &upstreams {
            assert!(accepted.starts_with(&Vec::from_iter(pool.iter().filter(is_accepted))), "seed {seed}");
            assert!(
                pool.iter().all(|number| !matches!(outcomes[number], Outcome::Refused(_))),
                "seed {seed}"
            );
        }
    }
    assert!(accepted_count > 30_000, "{accepted_count}");
}
