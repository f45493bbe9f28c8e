//! The follower against faulty upstreams. Every step of every test also checks promises P1 to P5.

mod chain;
mod cluster;

use rand::{RngExt, seq::IndexedRandom};
use tiercert_types::{Epoch, Height, NotReadyReason, Transaction};

use crate::{
    chain::{Forgery, Progress},
    cluster::{Cluster, Upstream},
};

/// Returns one follower that has just started on a chain of `age_ms`.
fn start_follower(age_ms: u64, upstreams: &[Upstream]) -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.run_for(age_ms);
    cluster.add_follower(upstreams, None);
    cluster
}

/// Checks that every follower is ready after `delay_ms`, and stays so for 10 s.
#[track_caller]
fn assert_ready_after(cluster: &mut Cluster, delay_ms: u64, description: impl std::fmt::Debug) {
    cluster.run_for(delay_ms);
    cluster.run_for(10_000);
    for (index, node) in cluster.nodes.iter().enumerate() {
        assert_eq!(
            node.unready_count,
            0,
            "{description:?}: follower {index}: {:?}",
            node.follower.get_statistics()
        );
    }
}

#[test]
fn follower_catches_up_and_keeps_its_first_upstream_whatever_the_second_one_claims() {
    for second in [Upstream::Correct, Upstream::FalseReceipts, Upstream::Frozen] {
        let mut cluster = start_follower(300_000, &[Upstream::Correct, second]);
        assert_ready_after(&mut cluster, 9000, second);
        assert_eq!(cluster.nodes[0].open_count, 1, "{second:?}");
    }
}

#[test]
fn each_forgery_is_rejected_and_blamed_on_its_upstream() {
    for forgery in Forgery::ALL {
        let mut cluster = start_follower(2000, &[Upstream::Forging(forgery), Upstream::Correct]);
        cluster.chain.schedule_handover(7);
        assert_ready_after(&mut cluster, 2000, forgery);
        assert_eq!(cluster.nodes[0].follower.get_statistics().invalid_counts, [1, 0], "{forgery:?}");
    }
}

#[test]
fn follower_stays_ready_while_it_leaves_a_failed_or_lagging_upstream() {
    let lagging = [800_000, 60_000_000].map(|lag_us| Upstream::Replaying { lag_us });
    for fault in [Upstream::Frozen, Upstream::Unreachable, Upstream::FalseReceipts].into_iter().chain(lagging)
    {
        let mut cluster = start_follower(0, &[Upstream::Correct; 3]);
        cluster.run_for(3000);
        cluster.nodes[0].upstreams[0] = fault;
        assert_ready_after(&mut cluster, 0, fault);
        assert_eq!(cluster.nodes[0].follower.get_statistics().current_upstream, 1, "{fault:?}");
    }
}

#[test]
fn follower_finds_the_only_correct_upstream() {
    let faults = [
        Upstream::WithholdingSaved,
        Upstream::FalseReceipts,
        Upstream::Frozen,
        Upstream::Replaying { lag_us: 20_000_000 },
    ];
    for fault in faults {
        let mut cluster = start_follower(30_000, &[fault, fault, fault, Upstream::Correct]);
        assert_ready_after(&mut cluster, 20_000, fault);
    }
}

#[test]
fn endless_frame_keeps_a_follower_for_5_s() {
    let mut cluster = start_follower(2000, &[Upstream::EndlessFrame, Upstream::Correct]);
    assert_ready_after(&mut cluster, 5500, "after the frame's timeout");
}

#[test]
fn follower_leaves_an_upstream_that_keeps_it_ready_only_part_of_the_time() {
    let lagging = Upstream::Replaying { lag_us: 2_700_000 };
    let mut cluster = start_follower(5000, &[lagging, lagging, Upstream::Correct]);
    assert_ready_after(&mut cluster, 12_000, lagging);
    run_random_faults(94);
}

#[test]
fn follower_returns_to_its_first_upstream_and_ever_more_rarely_to_a_faulty_one() {
    for (first, duration_ms, expected) in
        [(Upstream::Correct, 40_000, (0, 3)), (Upstream::WithholdingSaved, 200_000, (1, 6))]
    {
        let mut cluster =
            start_follower(0, &[Upstream::Unreachable, Upstream::Replaying { lag_us: 100_000 }]);
        cluster.run_for(3000);
        cluster.nodes[0].upstreams[0] = first;
        cluster.run_for(duration_ms);
        let node = &cluster.nodes[0];
        assert_eq!((node.follower.get_statistics().current_upstream, node.open_count), expected, "{first:?}");
    }
}

#[test]
fn silent_only_upstream_is_redialled_and_the_follower_refuses() {
    let mut cluster = start_follower(0, &[Upstream::Correct]);
    cluster.run_for(3000);
    cluster.nodes[0].upstreams[0] = Upstream::Frozen;
    cluster.run_for(4500);
    let node = &mut cluster.nodes[0];
    assert_eq!((node.follower.get_not_ready_reason(), node.open_count), (Some(NotReadyReason::NoQuorum), 2));
    node.upstreams[0] = Upstream::Correct;
    assert_ready_after(&mut cluster, 2000, "after the silence");
}

#[test]
fn old_valid_certificates_never_make_a_follower_ready() {
    let mut cluster = start_follower(10_000, &[Upstream::Replaying { lag_us: 3_500_000 }]);
    cluster.run_for(20_000);
    let node = &cluster.nodes[0];
    assert_eq!(
        (node.unready_count, node.follower.get_not_ready_reason()),
        (2000, Some(NotReadyReason::CatchingUp))
    );
    assert!(node.progress.saved > Height(45));
}

#[test]
fn halt_of_the_chain_or_of_the_disk_causes_refusals_until_it_ends() {
    for is_disk_stalled in [false, true] {
        let mut cluster = start_follower(0, &[Upstream::Correct; 2]);
        cluster.run_for(3000);
        (cluster.chain.is_halted, cluster.nodes[0].is_disk_stalled) = (!is_disk_stalled, is_disk_stalled);
        cluster.run_for(10_000);
        assert!(cluster.nodes[0].unready_count > 580);
        (cluster.chain.is_halted, cluster.nodes[0].is_disk_stalled) = (false, false);
        assert_ready_after(&mut cluster, 2000, is_disk_stalled);
    }
}

#[test]
fn block_that_takes_several_terms_crosses_a_slow_link() {
    let mut cluster = start_follower(0, &[Upstream::Slow(100_000); 2]);
    cluster.run_for(3000);
    let create_transaction = |byte| Transaction { payload: vec![byte; 60_000].into(), expires_at_ms: 0 };
    cluster.chain.transactions.extend((0..25).map(create_transaction));
    assert_ready_after(&mut cluster, 32_000, "attempts of 5, 9 and 15 s for 1.5 MB at 100 kB/s");
}

#[test]
fn chain_of_eight_followers_is_ready_and_refuses_behind_a_frozen_upstream() {
    let mut cluster = start_follower(0, &[Upstream::Correct]);
    (0..7).for_each(|index| cluster.add_follower(&[Upstream::Follower(index)], None));
    assert_ready_after(&mut cluster, 3000, "at the start");
    cluster.nodes[0].upstreams[0] = Upstream::Frozen;
    cluster.run_for(4200);
    assert!(cluster.nodes.iter().all(|node| node.follower.get_not_ready_reason().is_some()));
    cluster.nodes[0].upstreams[0] = Upstream::Correct;
    assert_ready_after(&mut cluster, 3000, "after the outage");
}

#[test]
fn joiner_stops_with_a_synced_log_at_the_first_epoch_that_lists_it() {
    let mut cluster = Cluster::new(1);
    cluster.chain.schedule_handover(7);
    cluster.run_for(2000);
    let mut other_chain = chain::Chain::new();
    other_chain.schedule_handover(7);
    let own_id = other_chain.schedule_handover(5).get_epoch_info().members[3].get_peer_id();
    cluster.add_follower(&[Upstream::Correct], Some(own_id));
    cluster.run_for(3000);
    assert!(!cluster.nodes[0].follower.has_joined());
    cluster.chain.schedule_handover(5);
    cluster.run_for(1000);
    cluster.add_follower(&[Upstream::Correct], Some(own_id));
    cluster.run_for(3000);
    let last_height = cluster.chain.starts[1].last_header.get_height();
    for (node, expected_epoch) in cluster.nodes.iter().zip([Some(Epoch(1)), None]) {
        assert!(node.follower.has_joined());
        assert_eq!(
            (node.progress.preliminary, node.synced_state.get_tip_height()),
            (last_height, last_height)
        );
        assert_eq!(
            (node.synced_state.epoch, node.follower.get_first_covered_epoch()),
            (Epoch(2), expected_epoch)
        );
    }
}

/// Three followers, each of which also follows another one, under faults that interrupt streams at any byte.
fn run_random_faults(seed: u64) -> Vec<(Progress, usize)> {
    let mut cluster = Cluster::new(seed);
    for index in 0..3 {
        cluster
            .add_follower(&[Upstream::Follower((index + 1) % 3), Upstream::Correct, Upstream::Correct], None);
    }
    for _ in 0..25 {
        let generator = &mut cluster.generator;
        let faults = [
            Upstream::Correct,
            Upstream::Unreachable,
            Upstream::Frozen,
            Upstream::Replaying { lag_us: generator.random_range(0..8_000_000) },
            Upstream::WithholdingSaved,
            Upstream::Forging(*Forgery::ALL.choose(generator).unwrap()),
            Upstream::FalseReceipts,
            Upstream::Slow(generator.random_range(100..5000)),
        ];
        let (index, upstream) = (generator.random_range(0..3), generator.random_range(1..3));
        let (fault, duration_ms) = (*faults.choose(generator).unwrap(), generator.random_range(0..3000));
        match generator.random_range(0..10) {
            0 => cluster.restart_follower(index),
            1 => _ = cluster.chain.schedule_handover(4 + index),
            2 => cluster.chain.is_halted ^= true,
            _ => cluster.nodes[index].upstreams[upstream] = fault,
        }
        cluster.run_for(duration_ms);
    }
    cluster.chain.is_halted = false;
    cluster.nodes.iter_mut().for_each(|node| node.upstreams[2] = Upstream::Correct);
    assert_ready_after(&mut cluster, 25_000, format_args!("seed {seed}"));
    cluster.nodes.iter().map(|node| (node.progress, node.open_count)).collect()
}

/// `FOLLOWER_SEED_COUNT` selects more seeds.
#[test]
fn followers_become_ready_after_random_faults() {
    let seed_count = std::env::var("FOLLOWER_SEED_COUNT").map_or(6, |text| text.parse().unwrap());
    assert_eq!(run_random_faults(0), run_random_faults(0));
    (1..seed_count).for_each(|seed| drop(run_random_faults(seed)));
}
