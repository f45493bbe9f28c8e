//! `sync-state` beside endpoints that are slow, fail for a while, or offer false snapshots.

use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{ARCHIVE, Chain, VALIDATORS, fetch_bytes, serve_answers, serve_false_answers};
use crate::support::{send_signal, wait_for, wait_for_status};

const FOLLOWER: usize = 5;

impl Chain {
    /// Creates a follower whose upstreams are `urls`, and returns the arguments of its `sync-state`.
    fn replace_follower(&self, urls: &[&str], application_command: &str) -> String {
        self.run_program(&format!("rm -rf node-{FOLLOWER}"));
        self.initialize_node(
            FOLLOWER,
            &format!("--application-genesis app.json --upstream {}", urls.join(" ")),
        );
        self.set_application_command(FOLLOWER, application_command);
        format!("sync-state --json --config node-{FOLLOWER}/config.toml")
    }

    #[track_caller]
    fn assert_snapshot_is_restored(&self, urls: &[&str], application_command: &str) {
        let output = self.workspace.run(&self.replace_follower(urls, application_command));
        assert!(serde_json::from_str::<Value>(&output).unwrap()["app_height"].is_u64(), "{output}");
    }
}

/// Kills the ledger of this test whose command line has `directory`.
fn kill_ledger(directory: &str) {
    for entry in fs::read_dir("/proc").unwrap().flatten() {
        let command_line = fs::read_to_string(entry.path().join("cmdline")).unwrap_or_default();
        if command_line.contains(directory)
            && let Ok(pid) = entry.file_name().to_string_lossy().parse()
        {
            send_signal(pid, Signal::KILL);
        }
    }
}

#[test]
fn no_single_endpoint_keeps_the_application_from_a_snapshot_or_leaves_it_a_part_of_one() {
    let mut chain = Chain::new();
    let (command, url) = (chain.start_ledger_in_past(), chain.get_url(0));
    wait_for("a snapshot", || fetch_bytes(&format!("{url}/v1/snapshots")).filter(|list| list != b"[]"));
    // The halt keeps the snapshots, and makes the lists equal.
    let height = wait_for_status(&url, |_| true).preliminary_height + 5;
    wait_for_status(&url, |status| status.saved_height > height);
    chain.kill_nodes(&[2, 3]);

    // The first three requests for a chunk are refused, as by a proxy's rate limit.
    let request_count = AtomicUsize::new(0);
    let limited = serve_answers(url.clone(), move |path, _| {
        if path.starts_with("/v1/snapshots/") && request_count.fetch_add(1, Relaxed) < 3 { 429 } else { 200 }
    });
    chain.assert_snapshot_is_restored(&[&limited], &command);

    // No round's first request for the list succeeds.
    let request_count = AtomicUsize::new(0);
    let limited = serve_answers(url.clone(), move |path, _| {
        if path == "/v1/snapshots" && request_count.fetch_add(1, Relaxed) < 3 { 429 } else { 200 }
    });
    chain.assert_snapshot_is_restored(&[&limited], &command);

    let frozen =
        serve_false_answers(url.clone(), "/v1/snapshots/", |_| thread::sleep(Duration::from_secs(3600)));
    chain.assert_snapshot_is_restored(&[&frozen, &url], &command);

    let directory = chain.get_path(FOLLOWER, "application").display().to_string();
    let lethal = serve_false_answers(url.clone(), "/v1/snapshots/", move |_| kill_ledger(&directory));
    chain.assert_snapshot_is_restored(&[&lethal, &url], &command);

    let incomplete = serve_false_answers(url, "/v1/snapshots/", Vec::clear);
    let arguments = chain.replace_follower(&[&incomplete], &command);
    chain.workspace.spawn(&arguments).assert_exit(1, "Delete the application's state, which may hold a part");
}

#[test]
fn copy_leaves_an_endpoint_that_stalls() {
    let mut chain = Chain::new();
    chain.start_in_past("--block-interval-ms 50", None);
    // It claims the highest block, and answers no stream before the timeout of a record.
    let slow = serve_answers(chain.get_url(0), |path, body| {
        if path == "/v1/status" {
            let mut status: Value = serde_json::from_slice(body).unwrap();
            status["saved_height"] = json!(1_000_000);
            *body = serde_json::to_vec(&status).unwrap();
        } else if path.starts_with("/v1/replication/stream") {
            thread::sleep(Duration::from_secs(3600));
        }
        200
    });
    chain.initialize_node(FOLLOWER, &format!("--upstream {slow} --data-dir new/data"));
    assert!(chain.workspace.get_path("new/data").is_dir());
    wait_for_status(&chain.get_url(1), |status| status.saved_height > 5);
    let start = std::time::Instant::now();
    assert_eq!(chain.sync_state(FOLLOWER, 1)["earliest_height"], 1);
    assert!(start.elapsed() < Duration::from_secs(55), "two timeouts of a record take 60 s");
}

#[test]
fn follower_starts_from_a_validator_after_the_retention_is_raised_or_removed() {
    let mut chain = Chain::new();
    chain.start_in_past("--block-interval-ms 50 --retain-blocks 5", None);
    chain.change_members(&VALIDATORS, "");
    VALIDATORS.into_iter().for_each(|node| chain.list_archive(node, ARCHIVE));
    chain.correct_clocks(&[0, 1, 2, 3, ARCHIVE]);
    chain.wait_for_members();
    chain.wait_for_earliest_height(0, 2);
    for retention in ["1000000", "all"] {
        chain.change_members(&VALIDATORS, &format!("--set retain_blocks={retention}"));
        let height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height;
        wait_for_status(&chain.get_url(0), |status| status.saved_height > height);
        chain.run_program(&format!("rm -rf node-{FOLLOWER}"));
        chain.initialize_node(FOLLOWER, &format!("--upstream {}", chain.get_url(0)));
        assert!(chain.sync_state(FOLLOWER, 0)["earliest_height"].as_u64() > Some(1), "{retention}");
    }
}
