//! The memory and the sources of a validator that is far behind.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use tiercert_types::{Parameters, State};

use crate::{
    probes::fetch_metric,
    support::{TestCluster, wait_for_status},
};

const BEHIND: u32 = 3;
/// From `docs/protocol.md`: what waits for a lower height or a sync, and the blocks' worth of proposals and unsaved blocks.
const CATCH_UP_BUFFER_BYTES: usize = (24 + 8) << 20;
const LIVE_BLOCK_COUNT: usize = 8;

fn read_peak_memory_bytes(cluster: &TestCluster, index: u32) -> usize {
    let status =
        fs::read_to_string(format!("/proc/{}/status", cluster.processes.get_pid(index).unwrap())).unwrap();
    let text = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    1024 * text.trim().parse::<usize>().unwrap()
}

#[test]
fn a_validator_that_is_behind_drops_live_blocks_and_fetches_from_several_peers() {
    // The two latest proposals take five times the block size, which must stay far below the limit.
    check_catch_up_memory(2 << 20, 60_000_000, 30_000_000);
}

#[test]
fn a_validator_that_is_behind_stays_within_its_buffers_at_the_default_block_size() {
    let max_block_bytes = Parameters::default().max_block_bytes;
    let max_growth_bytes = CATCH_UP_BUFFER_BYTES + LIVE_BLOCK_COUNT * max_block_bytes;
    check_catch_up_memory(max_block_bytes, max_growth_bytes * 3 / 2, max_growth_bytes);
}

fn check_catch_up_memory(max_block_bytes: usize, history_bytes: usize, max_growth_bytes: usize) {
    let cluster = TestCluster::start_with(4, |spec| {
        spec.block_interval_ms = 100;
        spec.parameters.max_block_bytes = max_block_bytes;
    });
    cluster.block_links(|sender, recipient| sender == BEHIND || recipient == BEHIND);
    cluster.wait_for_blocks(0, 30);
    // It receives the live blocks, and cannot request those that it has missed.
    cluster.block_links(|sender, _| sender == BEHIND);
    let initial_bytes = read_peak_memory_bytes(&cluster, BEHIND);
    thread::scope(|scope| {
        for index in 0..BEHIND {
            let cluster = &cluster;
            scope.spawn(move || cluster.submit_bytes(index, history_bytes / 3));
        }
    });
    let height = cluster.wait_for_blocks(0, 10);
    let growth_bytes = read_peak_memory_bytes(&cluster, BEHIND) - initial_bytes;
    assert!(growth_bytes < max_growth_bytes, "the memory grew by {growth_bytes} bytes");

    let fetch_sent_bytes = || {
        [0, 1, 2]
            .map(|index| fetch_metric(&cluster.get_api_url(index), "tiercert_peer_sent_bytes_total").unwrap())
    };
    let sent_before = fetch_sent_bytes();
    cluster.block_links(|_, _| false);
    wait_for_status(&cluster.get_api_url(BEHIND), |status| {
        status.state == State::Ready && status.saved_height >= height
    });
    let sent: Vec<_> =
        fetch_sent_bytes().into_iter().zip(sent_before).map(|(after, before)| after - before).collect();
    assert!(sent.iter().filter(|&&bytes| bytes > history_bytes as f64 / 20.0).count() >= 2, "{sent:?}");
}

/// Run it with `cargo test --release -p tiercert --test process measure_catch_up -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement, which needs an idle machine and 6 GB of disk"]
fn measure_catch_up_under_12_mb_per_second() {
    const TICK: Duration = Duration::from_millis(30);
    const BYTES_PER_TICK: usize = 120_000;
    let mut cluster = TestCluster::start_with(4, |spec| spec.block_interval_ms = 100);
    cluster.processes.kill(&[BEHIND]);
    let (cluster, is_finished) = (std::sync::RwLock::new(cluster), AtomicBool::new(false));
    thread::scope(|scope| {
        for index in 0..BEHIND {
            let (cluster, is_finished, mut tick_time) = (&cluster, &is_finished, Instant::now());
            scope.spawn(move || {
                while !is_finished.load(Relaxed) {
                    cluster.read().unwrap().submit_bytes(index, BYTES_PER_TICK);
                    tick_time += TICK;
                    thread::sleep(tick_time.saturating_duration_since(Instant::now()));
                }
            });
        }
        thread::sleep(Duration::from_secs(45));
        cluster.write().unwrap().restart(&[BEHIND]);
        let cluster = cluster.read().unwrap();
        for second in 1..=40 {
            thread::sleep(Duration::from_secs(1));
            let [tip, status] =
                [0, BEHIND].map(|index| wait_for_status(&cluster.get_api_url(index), |_| true));
            let written_bytes =
                fetch_metric(&cluster.get_api_url(BEHIND), "tiercert_disk_written_bytes_total");
            println!(
                "{second} s: {:?} at height {} of {}, {:.0} MB written, peak memory {} MB",
                status.state,
                status.full_height,
                tip.full_height,
                written_bytes.unwrap_or_default() / 1e6,
                read_peak_memory_bytes(&cluster, BEHIND) / 1_000_000
            );
            if status.state == State::Ready {
                break;
            }
        }
        is_finished.store(true, Relaxed);
    });
}
