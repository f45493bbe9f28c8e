//! A client that is a follower, and forwards for many senders.

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const LARGE_CONNECTION_LIMIT: usize = 1024;

impl Fixture {
    /// The driver calls `start_batch`, which sets the connection limit, before the first submission.
    fn with_connection_limit(upstream_count: usize, inherited: Range<u32>, connection_limit: usize) -> Self {
        let mut fixture = Self::new(upstream_count, inherited);
        fixture.start_batches(connection_limit);
        fixture
    }

    fn submit_as(&mut self, sender: u32, numbers: Range<u32>) -> oneshot::Receiver<Outcomes> {
        self.submit_from(CLIENT, &format!("b,sender={sender:x},strict"), numbers)
    }

    fn start_batches(&mut self, connection_limit: usize) -> Vec<Batch> {
        std::iter::from_fn(|| self.forwarder.start_batch(connection_limit, self.context)).collect()
    }

    fn accept_batch(&mut self, batch: &Batch) {
        self.forwarder.finish_batch(
            batch.key,
            &vec![Accepted; batch.transactions.len()],
            self.process_id,
            self.context,
        );
    }
}

fn list_numbers(batches: &[Batch]) -> Vec<Vec<u32>> {
    batches.iter().map(|batch| batch.transactions.iter().map(get_number).collect()).collect()
}

#[test]
fn rejected_transaction_holds_back_only_those_of_its_sender() {
    let mut fixture = Fixture::with_connection_limit(3, 0..0, CONNECTION_LIMIT);
    fixture.submit_as(1, 0..1);
    fixture.answer_batch(0, &[0], &[Rejected]);
    let retry = fixture.expect_batch(1, &[0]);
    fixture.submit_as(1, 1..2);
    let mut reply = fixture.submit_as(2, 2..3);
    let batch = fixture.expect_batch(0, &[2]);
    fixture.accept_batch(&batch);
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Accepted]);
    fixture.expect_no_batch();
    // The next follower can separate them too, and a validator counts them as one client.
    assert_ne!(SenderId::parse_header(retry.via.as_bytes()), SenderId::parse_header(batch.via.as_bytes()));
    assert_eq!([retry.key.client, batch.key.client], [CLIENT; 2]);
}

#[test]
fn sender_token_without_a_follower_id_is_ignored() {
    let mut fixture = Fixture::with_connection_limit(1, 0..0, LARGE_CONNECTION_LIMIT);
    fixture.submit_from(CLIENT, "sender=1", 0..1);
    fixture.submit_from(CLIENT, "sender=2", 1..2);
    assert_eq!(list_numbers(&fixture.start_batches(LARGE_CONNECTION_LIMIT)), [[0, 1]]);
}

#[test]
fn senders_share_a_stream_while_their_client_has_inherited_entries() {
    let mut fixture = Fixture::with_connection_limit(1, 0..1, LARGE_CONNECTION_LIMIT);
    (1..3).for_each(|sender| drop(fixture.submit_as(sender, sender..sender + 1)));
    assert_eq!(list_numbers(&fixture.start_batches(LARGE_CONNECTION_LIMIT)), [[0, 1, 2]]);
}

#[test]
fn senders_beyond_the_stream_limit_share_batches() {
    let mut fixture = Fixture::with_connection_limit(1, 0..0, LARGE_CONNECTION_LIMIT);
    (0..320).for_each(|sender| drop(fixture.submit_as(sender, sender..sender + 1)));
    let batches = fixture.start_batches(LARGE_CONNECTION_LIMIT);
    assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.transactions.len())), [10; MAX_STREAM_COUNT]);
    // Another hop count adds one stream.
    for sender in 320..330 {
        fixture.submit_from(CLIENT, &format!("b,c,sender={sender:x}"), sender..sender + 1);
    }
    assert_eq!(fixture.start_batches(LARGE_CONNECTION_LIMIT).len(), 1);
}

#[test]
fn few_connections_allow_few_streams() {
    let mut fixture = Fixture::with_connection_limit(1, 0..0, 32);
    (0..60).for_each(|sender| drop(fixture.submit_as(sender, sender..sender + 1)));
    assert_eq!(
        Vec::from_iter(fixture.start_batches(32).iter().map(|batch| batch.transactions.len())),
        [15; 4]
    );
}

#[test]
fn senders_have_one_connection_and_one_turn_unless_connections_are_spare() {
    let mut fixture = Fixture::with_connection_limit(1, 0..0, CONNECTION_LIMIT);
    (0..3).for_each(|sender| drop(fixture.submit_as(sender, sender..sender + 1)));
    let own_batches = fixture.start_batches(CONNECTION_LIMIT);
    assert_eq!(own_batches.len(), CONNECTION_LIMIT / SPARE_CONNECTION_DIVISOR);
    (2..6).for_each(|client| drop(fixture.submit_from(ClientId(client), "", 100..200)));
    fixture.start_batches(CONNECTION_LIMIT);
    for (batch, next_client) in own_batches.iter().zip([3, 4]) {
        fixture.accept_batch(batch);
        let next = fixture.forwarder.start_batch(CONNECTION_LIMIT, fixture.context).unwrap();
        assert_eq!(next.key.client, ClientId(next_client));
    }
    assert_eq!(fixture.start_batches(CONNECTION_LIMIT).len(), 1);
    // A new sender gets no stream of its own.
    fixture.submit_as(8, 8..9);
    assert_eq!(fixture.forwarder.groups[&GroupKey { client: CLIENT, hop_count: 1 }].0.streams.len(), 3);
}

#[test]
fn senders_get_no_more_memory_or_open_bytes_than_one_client() {
    let mut fixture = Fixture::with_connection_limit(1, 0..0, LARGE_CONNECTION_LIMIT);
    fixture.payload_bytes = 64 << 10;
    (0..40).for_each(|sender| drop(fixture.submit_as(sender, 20 * sender..20 * sender + 20)));
    // A copy needs memory only for its sender.
    (40..2000).for_each(|sender| drop(fixture.submit_as(sender, 0..1)));
    assert!(fixture.forwarder.memory_bytes < MIN_POOL_BYTES + (66 << 10));
    assert_eq!(fixture.submit_as(2000, 0..1).try_recv().unwrap(), [OVERLOADED]);
    assert_eq!(fixture.start_batches(LARGE_CONNECTION_LIMIT).len(), 2);
    fixture.submit_from(ClientId(2), "", 1000..1001);
    assert_eq!(list_numbers(&fixture.start_batches(LARGE_CONNECTION_LIMIT)), [[1000]]);
}

/// The upstreams take the open batches in any order, and the number of spare connections varies.
#[test]
fn accepted_transactions_of_each_sender_become_final_in_their_order() {
    const SENDER_COUNT: u32 = 48;
    const MAX_NUMBER_COUNT: u32 = 10_000;
    let mut accepted_count = 0;
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(3, 0..0);
        let (mut pools, mut final_numbers) = (vec![Vec::<u32>::new(); 3], Vec::new());
        let (mut replies, mut open_batches) = (Vec::new(), Vec::new());
        for step in 0..1000 {
            match rng.random_range(0..40) {
                0..8 => {
                    let sender = rng.random_range(0..SENDER_COUNT);
                    let number = sender * MAX_NUMBER_COUNT + step;
                    replies.push((number, fixture.submit_as(sender, number..number + 1)));
                }
                8 => {
                    let pool = &pools[rng.random_range(0..3)];
                    final_numbers
                        .extend(Vec::from_iter(pool.iter().filter(|own| !final_numbers.contains(*own))));
                    let is_final = |entry: &Entry| final_numbers.contains(&get_number(&entry.transaction));
                    let find_height = |entry: &Entry| is_final(entry).then_some(Height(1));
                    fixture.forwarder.remove_resolved((0, 500), find_height, fixture.context);
                }
                9..12 => fixture.advance_time(rng.random_range(0..100)),
                12..18 => open_batches.extend(fixture.start_batches([2, 8, 128][rng.random_range(0..3)])),
                _ if open_batches.is_empty() => {}
                _ => {
                    let batch = open_batches.swap_remove(rng.random_range(0..open_batches.len()));
                    let (mut answers, pool) = (Vec::new(), &mut pools[batch.upstream]);
                    for number in batch.transactions.iter().map(get_number) {
                        let has_ended = is_strict_batch(batch.via.as_bytes()) && answers.contains(&Rejected);
                        let is_rejected = (number + batch.upstream as u32).is_multiple_of(11);
                        answers.push(match (has_ended, is_rejected) {
                            (true, _) => Unavailable,
                            (false, true) => Rejected,
                            (false, false) => Accepted,
                        });
                        pool.extend(
                            (!has_ended && !is_rejected && !pool.contains(&number)).then_some(number),
                        );
                    }
                    fixture.forwarder.finish_batch(batch.key, &answers, fixture.process_id, fixture.context);
                }
            }
        }
        fixture.advance_time(7000);
        let outcomes = BTreeMap::from_iter(
            replies.into_iter().map(|(number, mut reply)| (number, reply.try_recv().unwrap()[0])),
        );
        for sender in 0..SENDER_COUNT {
            let is_accepted = |number: &&u32| {
                **number / MAX_NUMBER_COUNT == sender && outcomes[number] == Outcome::Accepted
            };
            let accepted = Vec::from_iter(outcomes.keys().filter(is_accepted));
            accepted_count += accepted.len();
            assert!(
                accepted.starts_with(&Vec::from_iter(final_numbers.iter().filter(is_accepted))),
                "seed {seed}"
            );
        }
        let is_refused = |number| matches!(outcomes[number], Outcome::Refused(_));
        assert!(!pools.iter().flatten().any(is_refused), "seed {seed}");
    }
    assert!(accepted_count > 5000, "{accepted_count}");
}
