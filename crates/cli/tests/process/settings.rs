//! Genesis settings at the ends of their allowed ranges.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use tiercert_devnet::{ClusterSpec, is_ready};
use tiercert_types::{Level, MAX_PAYLOAD_BYTES, Parameters};

use crate::{
    probes::create_unique_transaction,
    support::{TestCluster, assert_retained, finalize_with_retries, send_request, wait_for},
};

#[test]
fn catch_up_and_watch_pass_blocks_above_a_lowered_max_block_bytes() {
    let mut cluster = TestCluster::start(4);
    cluster.save_large_block(0, 600_000);
    let proof = cluster.save_transaction(0, "after the large block");
    let (layout, indices) = (cluster.processes.get_layout().clone(), [0, 1, 2, 3]);
    cluster.processes.kill(&indices);
    fs::remove_dir_all(&layout.validators[&3].data_dir).unwrap();
    let mut genesis = layout.genesis.clone();
    genesis.parameters.max_block_bytes = 128 << 10;
    let paths = layout.validators.values().map(|validator| validator.config.with_file_name("genesis.json"));
    for path in paths.filter(|path| path.exists()).chain([layout.get_genesis_path()]) {
        fs::write(path, serde_json::to_vec(&genesis).unwrap()).unwrap();
    }
    cluster.restart(&indices);
    let api_url = cluster.get_api_url(3);
    assert_retained(&api_url, &proof);
    assert_eq!(
        send_request(&format!("{api_url}/v1/genesis"), None).1["parameters"]["max_block_bytes"],
        128 << 10
    );

    let height = proof.finality.header.height;
    let output = cluster.workspace.run(&format!(
        "watch --genesis genesis.json --endpoint {api_url} --from-height 1 --count {height} --transactions --json"
    ));
    let last_block: Value = serde_json::from_str(output.lines().next_back().unwrap()).unwrap();
    assert_eq!(last_block["header"]["height"], height);
    assert!(output.len() > 2 * 600_000);
}

#[test]
fn a_block_interval_of_5_s_accepts_an_ordinary_load() {
    let cluster = TestCluster::spawn_with(4, |spec| {
        spec.block_interval_ms = 5000;
        // With a delay, some transactions arrive too late for the block in progress, and wait a whole interval.
        spec.validators.iter_mut().for_each(|validator| validator.faults.delay_ms = 30);
    });
    let api_url = wait_for("a ready validator", || {
        (0..4).map(|index| cluster.get_api_url(index)).find(|url| is_ready(url))
    });
    let (url, start_time) = (format!("{api_url}/v1/transactions"), Instant::now());
    let mut codes = Vec::new();
    while start_time.elapsed() < Duration::from_secs(10) {
        codes.push(send_request(&url, Some(&create_unique_transaction(250))).0);
        thread::sleep(Duration::from_millis(2));
    }
    let count_code = |expected| codes.iter().filter(|&&code| code == expected).count();
    assert_eq!(count_code(429), 0, "of {} submissions", codes.len());
    // A busy machine can delay a block until the validator is briefly not ready.
    assert!(count_code(202) * 10 >= codes.len() * 9, "{} of {} were accepted", count_code(202), codes.len());
}

/// Saves the largest payloads through every validator, then with one validator down, which then catches up.
fn check_settings(edit_spec: impl FnOnce(&mut ClusterSpec)) {
    let mut cluster = TestCluster::start_with(4, edit_spec);
    (0..4).for_each(|index| cluster.submit_bytes(index, 240_000));
    // The widest shares take longer than a block interval on a slow machine, and a full backlog causes 429.
    let save_transaction = |cluster: &TestCluster, index, payload: &str| {
        let api_url = cluster.get_api_url(index);
        finalize_with_retries(cluster.get_genesis(), &api_url, payload, Level::Saved, &[429, 503, 504])
    };
    save_transaction(&cluster, 3, &"x".repeat(MAX_PAYLOAD_BYTES));
    cluster.processes.kill(&[3]);
    let proof = save_transaction(&cluster, 0, &"y".repeat(MAX_PAYLOAD_BYTES));
    cluster.restart(&[3]);
    assert_retained(&cluster.get_api_url(3), &proof);
    save_transaction(&cluster, 3, "after");
}

#[test]
fn the_lowest_allowed_settings_work() {
    check_settings(|spec| {
        spec.block_interval_ms = 10;
        spec.parameters = Parameters {
            max_delay_ms: 1,
            max_block_bytes: 128 << 10,
            stripe_bytes: 1 << 10,
            shard_size: 2,
            redundancy: 1,
            ..Parameters::default()
        };
    });
}

#[test]
fn the_highest_allowed_sizes_work() {
    check_settings(|spec| {
        spec.share_width = 256;
        spec.parameters = Parameters {
            max_block_bytes: 16 << 20,
            stripe_bytes: 16 << 20,
            shard_size: 256,
            redundancy: 8,
            global_merge: true,
            ..Parameters::default()
        };
    });
}
