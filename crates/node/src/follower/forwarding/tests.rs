mod rejections;
mod senders;

use std::ops::Range;

use bytes::Bytes;
use tiercert_api::Outcomes;
use tiercert_application::is_strict_batch;
use tokio::sync::oneshot;

use super::{
    Answer::{Accepted, Overloaded, Rejected, Unavailable, Unknown},
    *,
};

const OWN_ID: u64 = 0xa;
const CLIENT: ClientId = ClientId(1);
const CONNECTION_LIMIT: usize = 4;
const EXPIRY_MS: u64 = 60_000;
const NO_UPSTREAM: Outcome = Outcome::Refused(Refusal::NoUpstream);
const OVERLOADED: Outcome = Outcome::Refused(Refusal::Overloaded);

fn build_transaction(number: u32, payload_bytes: usize) -> Transaction {
    let mut payload = number.to_be_bytes().to_vec();
    payload.resize(payload_bytes, 0);
    Transaction { payload: payload.into(), expires_at_ms: EXPIRY_MS }
}

fn get_number(transaction: &Transaction) -> u32 {
    u32::from_be_bytes(*transaction.payload.first_chunk().unwrap())
}

struct Fixture {
    forwarder: Forwarder,
    context: Context,
    payload_bytes: usize,
    /// What the upstreams report.
    process_id: Option<u64>,
}

impl Fixture {
    /// A validator has left the transactions `inherited` of [`CLIENT`].
    fn new(upstream_count: usize, inherited: Range<u32>) -> Self {
        let (now, mut pool) = (Instant::now(), Pool::default());
        for transaction in inherited.map(|number| build_transaction(number, 4)) {
            pool.insert(Entry { id: transaction.compute_id(), transaction, gas_wanted: 0, client: CLIENT });
        }
        let context =
            Context { now, height: Height(1), current_upstream: 0, upstream_count, max_block_bytes: 1 << 20 };
        Self {
            forwarder: Forwarder::new(OWN_ID, pool, context),
            context,
            payload_bytes: 4,
            process_id: Some(1),
        }
    }

    fn submit_from(
        &mut self,
        client: ClientId,
        via: &str,
        numbers: Range<u32>,
    ) -> oneshot::Receiver<Outcomes> {
        let submissions = Vec::from_iter(numbers.map(|number| {
            let transaction = build_transaction(number, self.payload_bytes);
            Submission { id: transaction.compute_id(), transaction, gas_wanted: 0 }
        }));
        let (sender, receiver) = oneshot::channel();
        let (submission_count, is_strict) = (submissions.len(), is_strict_batch(via.as_bytes()));
        let reply = Reply { sender, submission_count, is_strict, _request_body: Bytes::new() };
        self.forwarder.submit_transactions(submissions, (client, via.as_bytes()), reply, self.context);
        receiver
    }

    fn submit(&mut self, numbers: Range<u32>) -> oneshot::Receiver<Outcomes> {
        self.submit_from(CLIENT, "", numbers)
    }

    #[track_caller]
    fn expect_batch(&mut self, upstream: usize, numbers: &[u32]) -> Batch {
        let batch = self.forwarder.start_batch(CONNECTION_LIMIT, self.context).expect("a batch is due");
        assert_eq!(
            (batch.upstream, Vec::from_iter(batch.transactions.iter().map(get_number))),
            (upstream, numbers.into())
        );
        batch
    }

    #[track_caller]
    fn answer_batch(&mut self, upstream: usize, numbers: &[u32], answers: &[Answer]) {
        let batch = self.expect_batch(upstream, numbers);
        self.forwarder.finish_batch(batch.key, answers, self.process_id, self.context);
    }

    #[track_caller]
    fn expect_no_batch(&mut self) {
        assert!(self.forwarder.start_batch(CONNECTION_LIMIT, self.context).is_none());
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.context.now += Duration::from_millis(duration_ms);
        self.forwarder.poll_timers(self.context);
    }

    fn add_block(&mut self, slot_time_ms: u64, numbers: Range<u32>) {
        self.context.height += 1;
        let height = self.context.height;
        let find_height = |entry: &Entry| numbers.contains(&get_number(&entry.transaction)).then_some(height);
        self.forwarder.remove_resolved((slot_time_ms, 500), find_height, self.context);
    }
}

#[test]
fn new_upstream_first_gets_the_oldest_pending_transaction() {
    let mut fixture = Fixture::new(3, 0..0);
    fixture.submit(0..2);
    fixture.answer_batch(0, &[0, 1], &[Accepted; 2]);
    fixture.add_block(0, 0..1);
    let mut reply = fixture.submit(2..3);
    fixture.answer_batch(0, &[2], &[Unavailable]);
    fixture.answer_batch(1, &[1, 2], &[Accepted; 2]);
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Accepted]);

    // The blocks move to another upstream while a batch is open.
    fixture.submit(3..4);
    let batch = fixture.expect_batch(1, &[3]);
    fixture.context.current_upstream = 2;
    fixture.forwarder.restart_streams(fixture.context);
    fixture.submit(4..5);
    fixture.expect_no_batch();
    fixture.forwarder.finish_batch(batch.key, &[Accepted], fixture.process_id, fixture.context);
    fixture.answer_batch(2, &[1, 2, 3, 4], &[Accepted; 4]);
}

#[test]
fn upstream_whose_restart_would_not_show_gets_all_again_after_a_pause() {
    for current_upstream in [0, 1] {
        let mut fixture = Fixture::new(2, 0..1);
        (fixture.process_id, fixture.context.current_upstream) = (None, current_upstream);
        fixture.answer_batch(0, &[0], &[Unavailable]);
        fixture.answer_batch(1, &[0], &[Accepted]);
        fixture.advance_time(250);
        fixture.submit(1..2);
        fixture.answer_batch(1, &[0, 1], &[Accepted; 2]);
    }
}

#[test]
fn answer_that_is_read_late_shows_nothing_about_an_upstream_without_an_id() {
    let mut fixture = Fixture::new(1, 0..1);
    let batch = fixture.expect_batch(0, &[0]);
    fixture.advance_time(250);
    fixture.forwarder.finish_batch(batch.key, &[Accepted], None, fixture.context);
    fixture.submit(1..2);
    fixture.expect_batch(0, &[0, 1]);
}

#[test]
fn slow_upstream_without_an_id_gets_copies_only_after_a_second() {
    check_batch_after_delay(900, &[1]);
    check_batch_after_delay(1000, &[0, 1]);
}

fn check_batch_after_delay(delay_ms: u64, expected_numbers: &[u32]) {
    let mut fixture = Fixture::new(1, 0..1);
    let batch = fixture.expect_batch(0, &[0]);
    let answer_time = fixture.context.now + Duration::from_millis(delay_ms);
    while fixture.context.now < answer_time {
        fixture.context.now = fixture.forwarder.get_deadline().expect("an open batch is observed");
        fixture.advance_time(0);
    }
    fixture.forwarder.finish_batch(batch.key, &[Accepted], None, fixture.context);
    fixture.submit(1..2);
    fixture.expect_batch(0, expected_numbers);
}

#[test]
fn restarted_upstream_gets_all_again_and_no_client_is_refused() {
    let mut fixture = Fixture::new(1, 0..1);
    fixture.answer_batch(0, &[0], &[Accepted]);
    // This refusal comes from a proxy.
    fixture.process_id = None;
    fixture.submit(1..2);
    fixture.answer_batch(0, &[1], &[Overloaded]);
    let mut reply = fixture.submit(2..3);
    for (numbers, answer, expected_process_id) in
        [(&[2][..], Unavailable, Some(1)), (&[0, 2], Accepted, None)]
    {
        let batch = fixture.expect_batch(0, numbers);
        assert_eq!(batch.expected_process_id, expected_process_id);
        fixture.forwarder.finish_batch(batch.key, &vec![answer; numbers.len()], Some(2), fixture.context);
    }
    assert_eq!(reply.try_recv().unwrap(), [Outcome::Accepted]);
    fixture.submit(3..4);
    assert_eq!(fixture.expect_batch(0, &[3]).expected_process_id, Some(2));
}

#[test]
fn transaction_that_may_have_left_is_never_refused_and_is_sent_again() {
    let mut fixture = Fixture::new(2, 0..0);
    let mut first_reply = fixture.submit(0..2);
    fixture.answer_batch(0, &[0, 1], &[Unknown; 2]);
    let mut second_reply = fixture.submit(2..3);
    fixture.answer_batch(1, &[0, 1, 2], &[Accepted, Overloaded, Overloaded]);
    assert_eq!(first_reply.try_recv().unwrap(), [Outcome::Accepted, Outcome::Unknown]);
    assert_eq!(second_reply.try_recv().unwrap(), [OVERLOADED]);
    fixture.expect_no_batch();
    fixture.advance_time(50);
    fixture.answer_batch(1, &[1], &[Accepted]);
}

#[test]
fn refused_transaction_leaves_the_pool() {
    let mut fixture = Fixture::new(2, 0..0);
    let mut reply = fixture.submit(0..2);
    (0..2).for_each(|upstream| fixture.answer_batch(upstream, &[0, 1], &[Unavailable; 2]));
    assert_eq!(reply.try_recv().unwrap(), [NO_UPSTREAM; 2]);
    assert!(fixture.forwarder.is_settled(Height::ZERO));
    assert_eq!(fixture.forwarder.memory_bytes, 0);
}

#[test]
fn timeout_refuses_only_the_requests_behind_the_open_batch() {
    let mut fixture = Fixture::new(1, 0..0);
    let mut first_reply = fixture.submit(0..1);
    let batch = fixture.expect_batch(0, &[0]);
    let mut second_reply = fixture.submit(1..2);
    fixture.advance_time(7000);
    assert_eq!(first_reply.try_recv().unwrap(), [Outcome::Unknown]);
    assert_eq!(second_reply.try_recv().unwrap(), [NO_UPSTREAM]);
    fixture.forwarder.finish_batch(batch.key, &[Unavailable], fixture.process_id, fixture.context);
    fixture.advance_time(250);
    fixture.answer_batch(0, &[0], &[Accepted]);
}

#[test]
fn request_that_waits_for_2_s_behind_a_working_upstream_is_an_overload() {
    let mut fixture = Fixture::new(1, 0..0);
    fixture.submit(0..1);
    let batch = fixture.expect_batch(0, &[0]);
    let mut reply = fixture.submit(1..2);
    fixture.advance_time(2000);
    fixture.forwarder.finish_batch(batch.key, &[Accepted], fixture.process_id, fixture.context);
    fixture.expect_no_batch();
    assert_eq!(reply.try_recv().unwrap(), [OVERLOADED]);
}

#[test]
fn dropped_transaction_goes_to_the_next_upstream_until_it_expires_or_is_evicted() {
    let mut fixture = Fixture::new(2, 0..2);
    fixture.answer_batch(0, &[0, 1], &[Accepted; 2]);
    for (upstream, block_count) in [(1, 6), (0, 12)] {
        for _ in 0..block_count {
            fixture.expect_no_batch();
            fixture.add_block(0, 0..0);
        }
        fixture.answer_batch(upstream, &[0, 1], &[Accepted; 2]);
    }
    fixture.forwarder.evict_transaction(build_transaction(0, 4).compute_id());
    fixture.add_block(EXPIRY_MS - 1, 0..0);
    fixture.forwarder.restart_streams(fixture.context);
    fixture.answer_batch(0, &[1], &[Accepted]);
    fixture.add_block(EXPIRY_MS, 0..0);
    assert!(fixture.forwarder.is_settled(Height::ZERO));
}

#[test]
fn pool_is_settled_once_its_last_block_is_saved() {
    let mut fixture = Fixture::new(1, 0..1);
    assert!(!fixture.forwarder.is_settled(Height::MAX));
    fixture.add_block(0, 0..1);
    assert_eq!([1, 2].map(|height| fixture.forwarder.is_settled(Height(height))), [false, true]);
    fixture.expect_no_batch();
}

#[test]
fn transactions_of_the_validator_precede_those_of_the_follower_on_every_route() {
    let mut fixture = Fixture::new(1, 0..2);
    fixture.submit(2..3);
    fixture.submit_from(CLIENT, "b", 3..4);
    assert_eq!(fixture.expect_batch(0, &[0, 1, 2]).key.client, CLIENT);
    assert_eq!(fixture.expect_batch(0, &[0, 1, 3]).via, "b,a,sender=1,strict");
}

#[test]
fn promotion_moves_the_pool_and_the_open_requests_in_their_order() {
    let mut fixture = Fixture::new(1, 0..1);
    let open_reply = fixture.submit_from(CLIENT, "b", 1..2);
    fixture.submit_from(ClientId(0), "", 2..3);
    fixture.expect_batch(0, &[0]);
    fixture.expect_batch(0, &[0, 1]);
    let queued_reply = fixture.submit(3..4);
    let pool = fixture.forwarder.into_pool();
    let entries = pool.iter().map(|(_, entry)| (get_number(&entry.transaction), entry.client.0));
    assert_eq!(Vec::from_iter(entries), [(0, 1), (1, 1), (2, 0), (3, 1)]);
    for mut reply in [open_reply, queued_reply] {
        assert_eq!(reply.try_recv().unwrap(), [Outcome::Accepted]);
    }
}

#[test]
fn submission_that_returns_or_has_passed_8_followers_is_refused() {
    let mut fixture = Fixture::new(1, 0..0);
    for via in ["b,a,c", "1,2,3,4,5,6,7,8"] {
        assert_eq!(fixture.submit_from(CLIENT, via, 0..1).try_recv().unwrap(), [NO_UPSTREAM]);
    }
    fixture.submit_from(CLIENT, "1,2,3,4,5,6,7", 0..1);
    assert_eq!(fixture.expect_batch(0, &[0]).via, "1,2,3,4,5,6,7,a,sender=1,strict");
}

#[test]
fn full_pool_refuses_the_rest_of_a_heavy_client_and_has_room_for_a_light_one() {
    let mut fixture = Fixture { payload_bytes: 64 << 10, ..Fixture::new(1, 0..0) };
    let mut heavy_reply = fixture.submit(0..600);
    assert!(fixture.forwarder.memory_bytes < MIN_POOL_BYTES + (65 << 10));
    assert_eq!(fixture.submit(600..601).try_recv().unwrap(), [OVERLOADED]);
    let mut light_reply = fixture.submit_from(ClientId(2), "", 601..602);
    while let Some(Batch { key, transactions, .. }) =
        fixture.forwarder.start_batch(CONNECTION_LIMIT, fixture.context)
    {
        assert!(transactions.len() < 16);
        fixture.forwarder.finish_batch(
            key,
            &vec![Accepted; transactions.len()],
            fixture.process_id,
            fixture.context,
        );
    }
    assert_eq!(
        heavy_reply.try_recv().unwrap(),
        [vec![Outcome::Accepted; 510], vec![OVERLOADED; 90]].concat()
    );
    assert_eq!(light_reply.try_recv().unwrap(), [Outcome::Accepted]);
}

#[test]
fn heavy_clients_leave_a_connection_to_a_light_one_and_keep_their_turn() {
    let mut fixture = Fixture::new(1, 0..0);
    let numbers = Vec::from_iter(0..50);
    (10..15).for_each(|client| drop(fixture.submit_from(ClientId(client), "", 0..50)));
    let heavy_batches = [(); 3].map(|()| fixture.expect_batch(0, &numbers));
    fixture.expect_no_batch();
    (1..3).for_each(|client| drop(fixture.submit_from(ClientId(client), "", 50..51)));
    assert_eq!(fixture.expect_batch(0, &[50]).key.client, ClientId(1));
    fixture.expect_no_batch();
    fixture.forwarder.finish_batch(
        heavy_batches[0].key,
        &[Accepted; 50],
        fixture.process_id,
        fixture.context,
    );
    assert_eq!(fixture.expect_batch(0, &numbers).key.client, ClientId(13));
}

#[test]
fn inherited_transactions_are_in_the_stream_of_each_client_that_sent_them() {
    let (mut fixture, mut pool) = (Fixture::new(1, 0..0), Pool::default());
    for (number, first, second) in [(0, 1, 2), (1, 2, 1), (2, 1, 2)] {
        let transaction = build_transaction(number, 4);
        let id = transaction.compute_id();
        pool.insert(Entry { id, transaction, gas_wanted: 0, client: ClientId(first) });
        assert!(pool.record_resend(&id, ClientId(second)));
    }
    let pool = Forwarder::new(OWN_ID, pool, fixture.context).into_pool();
    fixture.forwarder = Forwarder::new(OWN_ID, pool, fixture.context);
    fixture.expect_batch(0, &[0, 1, 2]);
    fixture.expect_batch(0, &[0, 1, 2]);
}

#[test]
fn inherited_transaction_precedes_the_next_one_of_its_twentieth_sender() {
    let (mut fixture, mut pool) = (Fixture::new(1, 0..0), Pool::default());
    for (number, client) in [(0, 1), (1, 20)] {
        let transaction = build_transaction(number, 4);
        pool.insert(Entry {
            id: transaction.compute_id(),
            transaction,
            gas_wanted: 0,
            client: ClientId(client),
        });
    }
    let id = build_transaction(0, 4).compute_id();
    assert!((2..=20).all(|client| pool.record_resend(&id, ClientId(client))));
    fixture.forwarder = Forwarder::new(OWN_ID, pool, fixture.context);
    let batches = Vec::from_iter(std::iter::from_fn(|| fixture.forwarder.start_batch(100, fixture.context)));
    let batch = batches.iter().find(|batch| batch.key.client == ClientId(20)).unwrap();
    assert_eq!(batch.transactions, [0, 1].map(|number| build_transaction(number, 4)));
}
