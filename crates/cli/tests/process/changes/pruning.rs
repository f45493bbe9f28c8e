//! Pruning, archives and `sync-state`.
//!
//! A node keeps the blocks of its transaction index, about three minutes. So each chain starts with clocks that are
//! behind, and its blocks become old when the nodes restart with the true time.

mod sources;
mod unarchived;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::SystemTime,
};

use serde_json::{Value, json};
use tiercert_dkg::Checkpoint;
use tiercert_types::{ApplicationState, Role, State};

use super::chain::Chain;
use crate::{
    probes::fetch_metric,
    support::{EXECUTABLE, fetch_json, send_request, wait_for, wait_for_status},
};

pub const ARCHIVE: usize = 8;
const VALIDATORS: [usize; 4] = [0, 1, 2, 3];
/// The Ed25519 base point.
const ACCOUNT_KEY: &str = "5866666666666666666666666666666666666666666666666666666666666666";
const CLOCK_LAG_MS: u64 = 600_000;
const CLOCK_FAULT: &str = "\n[development.faults]\nclock_offset_us = -600_000_000\n";

fn get_lagging_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - CLOCK_LAG_MS
}

/// Returns the URL of a proxy of `source_url`, which applies `falsify` to the answers for the paths with `prefix`.
fn serve_false_answers(
    source_url: String,
    prefix: &'static str,
    falsify: impl Fn(&mut Vec<u8>) + Send + Sync + 'static,
) -> String {
    serve_answers(source_url, move |path, body| {
        if path.starts_with(prefix) {
            falsify(body);
        }
        200
    })
}

/// Returns the URL of a proxy of `source_url`. `edit` gets the path and the body of each answer, and returns its status.
pub fn serve_answers(
    source_url: String,
    edit: impl Fn(&str, &mut Vec<u8>) -> u16 + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay_answer = Arc::new(move |mut connection: TcpStream| {
        let lines = Vec::from_iter(
            BufReader::new(&connection).lines().map_while(Result::ok).take_while(|line| !line.is_empty()),
        );
        let path = lines.first()?.split(' ').nth(1)?;
        let mut body = fetch_bytes(&format!("{source_url}{path}"))?;
        let status = edit(path, &mut body);
        let head =
            format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\nconnection: close\r\n\r\n", body.len());
        connection.write_all(&[head.as_bytes(), &body].concat()).ok()
    });
    thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            let relay_answer = relay_answer.clone();
            thread::spawn(move || relay_answer(connection));
        }
    });
    url
}

fn fetch_bytes(url: &str) -> Option<Vec<u8>> {
    ureq::get(url).config().proxy(None).build().call().ok()?.body_mut().read_to_vec().ok()
}

impl Chain {
    /// With `application_command`, the workspace must have `app.json`.
    pub fn start_in_past(&mut self, genesis_options: &str, application_command: Option<&str>) {
        let application = application_command.map_or("", |_| "--application-genesis app.json");
        let time_ms = get_lagging_time_ms();
        self.create_genesis(&format!(
            "--development --genesis-time-ms {time_ms} {genesis_options} {application}"
        ));
        for node in VALIDATORS {
            self.initialize_node(node, &format!("--share shares/share-{node}.key {application}"));
        }
        let upstreams = VALIDATORS.map(|node| self.get_url(node)).join(" ");
        self.initialize_node(ARCHIVE, &format!("--archive {application} --upstream {upstreams}"));
        for node in [0, 1, 2, 3, ARCHIVE] {
            self.edit_file(node, "config.toml", |text| text + CLOCK_FAULT);
            application_command.inspect(|command| self.set_application_command(node, command));
            self.spawn_nodes(&[node]);
        }
        self.wait_for_members();
    }

    pub fn set_application_command(&self, node: usize, command: &str) {
        let table = format!("[application]\nserve_queries = true\ncommand = {command:?}\n");
        self.edit_file(node, "config.toml", |text| text.replace("[application]\n", &table));
    }

    /// Returns the command of the application.
    fn start_ledger_in_past(&mut self) -> String {
        let application_genesis =
            json!({"chain_id": "ledger", "app_state": {"accounts": [{"key": ACCOUNT_KEY, "balance": 1000}]}});
        fs::write(self.workspace.get_path("app.json"), application_genesis.to_string()).unwrap();
        let command = format!(
            "{EXECUTABLE}-ledger serve --address {{address}} --directory {{directory}} --snapshot-interval 20"
        );
        self.start_in_past("--block-interval-ms 50 --retain-blocks 5", Some(&command));
        command
    }

    fn assert_genesis_balance(&self, node: usize) {
        let query = format!(
            "query --path {} --data {ACCOUNT_KEY} --prove {}",
            tiercert_ledger::ACCOUNT_PATH,
            self.format_connection(node)
        );
        wait_for_status(&self.get_url(node), |status| {
            status.application.as_ref().unwrap().state == ApplicationState::Ready
        });
        assert!(self.workspace.run(&query).contains("e803000000000000"));
    }

    /// Waits until `nodes` have certified results above the present height of the application on `reference_node`.
    fn wait_for_new_results(&self, reference_node: usize, nodes: [usize; 2]) {
        let certified_height =
            wait_for_status(&self.get_url(reference_node), |_| true).application.unwrap().app_height + 10;
        for node in nodes {
            wait_for_status(&self.get_url(node), |status| {
                status.application.as_ref().is_some_and(|application| {
                    application.state == ApplicationState::Ready
                        && application.certified_app_height > certified_height
                })
            });
        }
    }

    pub fn list_archive(&self, node: usize, archive: usize) {
        self.edit_file(node, "config.toml", |text| {
            format!("archives = [{:?}]\n{text}", self.get_url(archive))
        });
    }

    /// Restarts `nodes` with the true time.
    pub fn correct_clocks(&mut self, nodes: &[usize]) {
        self.kill_nodes(nodes);
        nodes
            .iter()
            .for_each(|&node| self.edit_file(node, "config.toml", |text| text.replace(CLOCK_FAULT, "")));
        self.spawn_nodes(nodes);
    }

    fn fetch_first_height(&self, epoch: u64) -> u64 {
        let handover = fetch_json(&format!("{}/v1/epochs/{epoch}", self.get_url(0)));
        handover["finality"]["header"]["height"].as_u64().unwrap() + 1
    }

    fn wait_for_earliest_height(&self, node: usize, height: u64) -> u64 {
        wait_for_status(&self.get_url(node), |status| status.earliest_height >= height).earliest_height
    }

    #[track_caller]
    fn wait_for_metric(&self, node: usize, series: &str, expected: f64) {
        wait_for_status(&self.get_url(node), |_| true);
        wait_for(series, || (fetch_metric(&self.get_url(node), series)? == expected).then_some(()));
    }

    fn wait_for_archive_limit(&self, node: usize) {
        self.wait_for_metric(node, "tiercert_pruning_limited{cause=\"archives\"}", 1.0);
    }

    /// The archive must be stopped. Each of the validators 0 to 2 loses another part of the ceremony of epoch 0, whose
    /// last block is at `last_height`.
    fn assert_store_votes_wait_for_the_ceremony(&mut self, last_height: u64) {
        self.kill_nodes(&[0, 1, 2]);
        let block_path = self.get_path(0, &format!("data/ceremony-blocks/{last_height}"));
        let (block, mut damaged_block) = (fs::read(&block_path).unwrap(), fs::read(&block_path).unwrap());
        damaged_block[100] ^= 1;
        fs::write(&block_path, damaged_block).unwrap();
        fs::remove_file(self.get_path(1, "data/ceremony-0.checkpoint")).unwrap();
        fs::remove_dir_all(self.get_path(2, "data/ceremony-blocks")).unwrap();
        let url = self.get_url(3);
        let height = wait_for_status(&url, |_| true).preliminary_height + 2;
        self.spawn_nodes(&[0, 1, 2]);
        let status = wait_for_status(&url, |status| status.full_height > height + 10);
        assert!(status.saved_height <= height, "{status:?}");
        (0..3).for_each(|node| self.wait_for_metric(node, "tiercert_damaged_files", 1.0));

        self.spawn_nodes(&[ARCHIVE]);
        (0..3).for_each(|node| self.wait_for_metric(node, "tiercert_damaged_files", 0.0));
        wait_for_status(&url, |status| status.saved_height > height + 10);
        assert_eq!(fs::read(block_path).unwrap(), block);
    }

    pub fn sync_state(&self, node: usize, source: usize) -> Value {
        let command =
            format!("sync-state --json --config node-{node}/config.toml --endpoint {}", self.get_url(source));
        serde_json::from_str(&self.workspace.run(&command)).unwrap()
    }
}

#[test]
fn nodes_prune_only_behind_an_archive_and_a_lost_disk_recovers_its_share_from_a_pruned_chain() {
    let mut chain = Chain::new();
    chain.start_in_past("--block-interval-ms 200", None);
    let payment = json!({"payload": "01", "expires_at_ms": get_lagging_time_ms() + 60_000});
    let url = format!("{}/v1/transactions?wait=saved", chain.get_url(0));
    let proof =
        wait_for("a proof", || Some(send_request(&url, Some(&payment))).filter(|(code, _)| *code == 200)).1;
    let (id, payment_height) = (proof["id"].as_str().unwrap(), &proof["finality"]["header"]["height"]);
    chain.change_members(&VALIDATORS, "--refresh-shares --set retain_blocks=5");
    let epoch = fetch_json(&format!("{}/v1/epochs/1", chain.get_url(0)));
    let first_height = epoch["finality"]["header"]["height"].as_u64().unwrap() + 1;
    wait_for_status(&chain.get_url(ARCHIVE), |status| status.archived_height > first_height + 5);

    // Validator 3 lists a node that is no archive, and the archive under two URLs.
    (0..3).for_each(|node| chain.list_archive(node, ARCHIVE));
    let alias = serve_false_answers(chain.get_url(ARCHIVE), "", |_| {});
    let urls = [chain.get_url(2), chain.get_url(ARCHIVE), alias];
    chain.edit_file(3, "config.toml", |text| format!("archives = {urls:?}\n{text}"));
    chain.kill_nodes(&[ARCHIVE]);
    chain.correct_clocks(&VALIDATORS);
    chain.wait_for_archive_limit(0);
    assert_eq!(chain.wait_for_earliest_height(0, 0), 1);
    chain.edit_file(ARCHIVE, "config.toml", |text| text.replace(CLOCK_FAULT, ""));
    chain.spawn_nodes(&[ARCHIVE]);
    (0..3).for_each(|node| _ = chain.wait_for_earliest_height(node, first_height));
    chain.wait_for_archive_limit(3);
    assert_eq!(chain.wait_for_earliest_height(3, 0), 1);

    // Each epoch begins a segment, and a segment is deleted after two later ones have recorded the earliest height.
    let first_segment = chain.get_path(0, "data/0000000001.log");
    assert!(first_segment.exists());
    (0..2).for_each(|_| chain.change_members(&VALIDATORS, ""));
    wait_for("the deletion of a segment", || (!first_segment.exists()).then_some(()));

    let proof_path = format!("blocks/{payment_height}/transactions/{id}");
    let resent = (String::from("transactions?wait=full"), Some(&payment));
    let lookup_path = format!("transactions/{id}?expires_at_ms={}", payment["expires_at_ms"]);
    let paths = ["blocks/1", "blocks?from_height=1", "finality/1", "finality/stream?from_height=1"];
    for (path, body) in
        paths.into_iter().chain([&*proof_path, &lookup_path]).map(|path| (path.into(), None)).chain([resent])
    {
        let (code, body) = send_request(&format!("{}/v1/{path}", chain.get_url(1)), body);
        assert_eq!((code, body["error"]["code"].as_str()), (410, Some("pruned")), "{path}: {body}");
        assert!(body["error"]["earliest_height"].as_u64() >= Some(first_height));
    }
    let outcome = format!(
        "outcome --id {id} --expires-at-ms {} {}",
        payment["expires_at_ms"],
        chain.format_connection(1)
    );
    chain.workspace.spawn(&outcome).assert_exit(1, "pruned");
    // The payment is from epoch 0, and its proof has a saved certificate of epoch 3.
    let proof =
        chain.workspace.run(&format!("{outcome} --level saved --json --endpoint {}", chain.get_url(ARCHIVE)));
    fs::write(chain.workspace.get_path("proof.json"), proof).unwrap();
    chain.workspace.run("verify proof.json --genesis genesis.json --level saved");
    assert_eq!(fetch_json(&format!("{}/v1/epochs/1", chain.get_url(0))), epoch);

    // Only validator 1, which prunes, supplies the ceremony of epoch 0, and the chain is halted.
    chain.kill_nodes(&[0, 2]);
    fs::remove_dir_all(chain.get_path(2, "data")).unwrap();
    let archive_url = chain.get_url(ARCHIVE);
    let archive_proxy = serve_false_answers(archive_url.clone(), "/v1/replication/checkpoints/0", Vec::clear);
    chain.edit_file(2, "config.toml", |text| text.replace(&archive_url, &archive_proxy));
    let false_source = serve_false_answers(chain.get_url(1), "/v1/replication/checkpoints/0", move |bytes| {
        let mut checkpoint: Checkpoint = borsh::from_slice(bytes).unwrap();
        checkpoint.next_height.0 = first_height - 1;
        *bytes = borsh::to_vec(&checkpoint).unwrap();
    });
    let command = format!("sync-state --config node-2/config.toml --endpoint {false_source}");
    chain.workspace.spawn(&command).assert_exit(1, "does not lead to the next epoch");
    let summary = chain.sync_state(2, 1);
    assert!(summary["epoch"] == 3 && summary["earliest_height"].as_u64() > Some(first_height), "{summary}");
    chain.edit_file(2, "config.toml", |text| text.replace(&archive_proxy, &archive_url));
    chain.kill_nodes(&[ARCHIVE]);
    chain.spawn_nodes(&[0, 2]);
    chain.wait_for_members();
    chain.assert_share_is_used(2);
    assert_eq!(fetch_metric(&chain.get_url(2), "tiercert_damaged_heights"), Some(0.0));

    chain.assert_store_votes_wait_for_the_ceremony(first_height - 1);

    // Validator 3 has not pruned, and only the archive has the blocks of its lost segment.
    assert_eq!(chain.wait_for_earliest_height(3, 0), 1);
    chain.kill_nodes(&[3]);
    fs::remove_file(chain.get_path(3, "data/0000000001.log")).unwrap();
    chain.spawn_nodes(&[3]);
    wait_for_status(&chain.get_url(3), |_| true);
    wait_for("the repair", || fetch_bytes(&format!("{}/v1/{proof_path}", chain.get_url(3))));
    chain.wait_for_metric(3, "tiercert_damaged_heights", 0.0);

    // An archive that loses its disk copies every block again, and a pruned node cannot become one.
    chain.kill_nodes(&[0, ARCHIVE]);
    fs::remove_dir_all(chain.get_path(ARCHIVE, "data")).unwrap();
    assert_eq!(chain.sync_state(ARCHIVE, 1)["earliest_height"], 1);
    chain.edit_file(ARCHIVE, "config.toml", |text| text.replace("archive = true", ""));
    chain.list_archive(ARCHIVE, 0);
    chain.workspace.spawn("node --config node-8/config.toml").assert_exit(2, "which never prunes");
    chain.edit_file(0, "config.toml", |text| format!("archive = true\n{text}"));
    chain.workspace.spawn("node --config node-0/config.toml").assert_exit(2, "but is pruned below height");
}

#[test]
fn running_node_derives_a_lost_checkpoint_of_the_dealing_epoch_from_its_log_and_prunes() {
    let mut chain = Chain::new();
    chain.start_in_past("--block-interval-ms 50 --retain-blocks 5", None);
    chain.change_members(&VALIDATORS, "--refresh-shares");
    let first_height = chain.fetch_first_height(1);
    chain.kill_nodes(&[ARCHIVE]);
    chain.list_archive(0, ARCHIVE);
    chain.correct_clocks(&VALIDATORS);
    chain.wait_for_members();

    let path = chain.get_path(0, "data/ceremony-0.checkpoint");
    let expected_bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert_eq!(wait_for("the checkpoint", || fs::read(&path).ok()), expected_bytes);
    chain.edit_file(ARCHIVE, "config.toml", |text| text.replace(CLOCK_FAULT, ""));
    chain.spawn_nodes(&[ARCHIVE]);
    chain.wait_for_earliest_height(0, first_height);
}

#[test]
#[should_panic(expected = "each block of the stalled change has a file")]
fn stalled_change_leaves_fewer_files_than_blocks() {
    const STALLED_BLOCK_COUNT: usize = 50;
    let mut chain = Chain::new();
    chain.start_in_past("--block-interval-ms 50 --retain-blocks 5", None);
    chain.kill_nodes(&[3]);
    chain.approve_change(&VALIDATORS, "--refresh-shares");
    let status = chain.wait_for_change(0, |status| status.change.is_some());
    chain.wait_for_change(0, |later| later.height > status.height + STALLED_BLOCK_COUNT as u64);
    chain.spawn_nodes(&[3]);
    chain.wait_for_next_epoch(&VALIDATORS);

    chain.list_archive(0, ARCHIVE);
    chain.correct_clocks(&[0, 1, 2, 3, ARCHIVE]);
    chain.wait_for_members();
    chain.wait_for_earliest_height(0, chain.fetch_first_height(1));
    let file_count = fs::read_dir(chain.get_path(0, "data/ceremony-blocks")).unwrap().count();
    assert!(file_count < STALLED_BLOCK_COUNT, "each block of the stalled change has a file: {file_count}");
}

#[test]
fn joiner_starts_from_a_snapshot_and_votes_and_an_absent_validator_skips_ahead() {
    let mut chain = Chain::new();
    let command = chain.start_ledger_in_past();
    (0..2).for_each(|_| chain.change_members(&VALIDATORS, "--refresh-shares"));
    let absent_height = wait_for_status(&chain.get_url(3), |status| status.saved_height > 0).full_height;
    chain.kill_nodes(&[3]);
    // A node prunes nothing above its checkpoint of the ceremony, which it stores every 256 blocks.
    let height = absent_height + 60;
    for node in [0, 1, 2, ARCHIVE] {
        let url = format!("{}/v1/replication/checkpoints/2", chain.get_url(node));
        wait_for("a checkpoint", || {
            let bytes = fetch_bytes(&url)?;
            (borsh::from_slice::<Checkpoint>(&bytes).unwrap().next_height.0 > height).then_some(())
        });
    }
    (0..3).for_each(|node| chain.list_archive(node, ARCHIVE));
    chain.correct_clocks(&[0, 1, 2, ARCHIVE]);
    (0..3).for_each(|node| _ = chain.wait_for_earliest_height(node, height - 1));
    let (code, body) = send_request(&format!("{}/v1/executions/1", chain.get_url(0)), None);
    assert_eq!(code, 410, "{body}");
    fetch_json(&format!("{}/v1/executions/1", chain.get_url(ARCHIVE)));

    chain.edit_file(3, "config.toml", |text| text.replace(CLOCK_FAULT, ""));
    chain.spawn_nodes(&[3]);
    wait_for("the warning", || chain.read_log(3).contains("run `tiercert sync-state`").then_some(()));
    chain.kill_nodes(&[3]);
    fs::remove_dir_all(chain.get_path(3, "application")).unwrap();
    let command_line = format!("sync-state --config node-3/config.toml --endpoint {}", chain.get_url(0));
    chain.workspace.spawn(&command_line).assert_exit(1, "lists no `archives`");
    chain.list_archive(3, ARCHIVE);
    assert!(chain.sync_state(3, 0)["earliest_height"].as_u64().unwrap() > absent_height + 20);
    chain.spawn_nodes(&[3]);

    chain.generate_keys(4, "");
    // The validators keep pruning, so soon only the archive has the results that the joiner skips.
    let upstreams = [1, ARCHIVE].map(|node| chain.get_url(node)).join(" ");
    chain.initialize_node(4, &format!("--application-genesis app.json --upstream {upstreams}"));
    chain.set_application_command(4, &command);
    chain.list_archive(4, ARCHIVE);
    let false_source =
        serve_false_answers(chain.get_url(0), "/v1/snapshots/", |chunk| *chunk.last_mut().unwrap() ^= 1);
    let mut sync =
        chain.workspace.spawn(&format!("sync-state --config node-4/config.toml --endpoint {false_source}"));
    sync.assert_exit(0, &format!("from {false_source} is unusable: the application"));
    // A repetition keeps the restored state.
    let summary = chain.sync_state(4, 0);
    let [earliest_height, app_height] =
        ["earliest_height", "app_height"].map(|key| summary[key].as_u64().unwrap());
    // A block adds to `app_height` only if it is executed, so only the snapshot's block compares with a height.
    let url = format!("{}/v1/executions/{app_height}", chain.get_url(ARCHIVE));
    let execution: Value = serde_json::from_slice(&wait_for("the execution", || fetch_bytes(&url))).unwrap();
    assert!((2..execution["height"].as_u64().unwrap()).contains(&earliest_height), "{summary} {execution}");
    assert!(app_height > 0 && app_height % 20 == 0, "{summary}");
    // It must not prune the results that it fetches.
    chain.edit_file(4, "config.toml", |text| text.replacen("archives =", "# archives =", 1));
    chain.spawn_nodes(&[4]);
    chain.wait_until_ready(4, Role::Follower);
    // The joiner has never executed the block that created the account.
    chain.assert_genesis_balance(4);
    for height in [earliest_height + 1, execution["height"].as_u64().unwrap()] {
        let [own_url, archive_url] =
            [4, ARCHIVE].map(|node| format!("{}/v1/blocks/{height}/results", chain.get_url(node)));
        // A block that is not executed has no results on any node.
        let expected_code = send_request(&archive_url, None).0;
        wait_for(&format!("code {expected_code} from {own_url}, which precedes the snapshot"), || {
            (send_request(&own_url, None).0 == expected_code).then_some(())
        });
        assert!(expected_code == 200 || height == earliest_height + 1);
    }
    chain.change_members(&[1, 2, 3, 4], "");

    // Without any snapshot, the application would need every block, which only an empty data directory can get.
    chain.kill_nodes(&[1]);
    fs::remove_dir_all(chain.get_path(1, "application")).unwrap();
    let source = serve_false_answers(chain.get_url(ARCHIVE), "/v1/snapshots", |list| *list = b"[]".to_vec());
    chain.edit_file(1, "config.toml", |text| text.replace(&chain.get_url(ARCHIVE), &source));
    chain
        .workspace
        .spawn("sync-state --config node-1/config.toml")
        .assert_exit(1, "needs the blocks from height 1 on");
    fs::remove_dir_all(chain.get_path(1, "data")).unwrap();
    let summary: Value =
        serde_json::from_str(&chain.workspace.run("sync-state --json --config node-1/config.toml")).unwrap();
    assert!(summary["earliest_height"] == 1 && summary["app_height"].is_null(), "{summary}");

    // Blocks and results now need both nodes that have skipped the history, and one of them has restarted since.
    chain.kill_nodes(&[4]);
    chain.spawn_nodes(&[4]);
    chain.wait_for_new_results(2, [3, 4]);
}

/// The validators with empty disks restore a snapshot while the chain is halted.
#[test]
fn forced_handover_resumes_a_pruned_chain_and_its_application() {
    let (mut chain, lost_nodes) = (Chain::new(), [0, 1]);
    chain.start_ledger_in_past();
    chain.change_members(&VALIDATORS, "--refresh-shares");
    let first_height = chain.fetch_first_height(1);
    wait_for_status(&chain.get_url(ARCHIVE), |status| status.archived_height > first_height + 60);
    VALIDATORS.into_iter().for_each(|node| chain.list_archive(node, ARCHIVE));
    chain.correct_clocks(&[0, 1, 2, 3, ARCHIVE]);
    chain.wait_for_members();
    VALIDATORS.into_iter().for_each(|node| _ = chain.wait_for_earliest_height(node, first_height));

    chain.kill_nodes(&lost_nodes);
    let status = wait_for_status(&chain.get_url(2), |status| status.state == State::NoQuorum);
    let saved_path = format!("/v1/finality/{}?level=saved", status.saved_height);
    let saved_hash = fetch_json(&(chain.get_url(2) + &saved_path))["block_hash"].clone();
    for node in lost_nodes {
        chain.run_program(&format!("rm -r node-{node}/data node-{node}/application"));
        assert!(chain.sync_state(node, 2)["earliest_height"].as_u64() >= Some(first_height));
    }
    chain.spawn_nodes(&lost_nodes);
    let format_command =
        |arguments: &str, node| format!("epoch force {arguments} --config node-{node}/config.toml");
    for node in VALIDATORS {
        chain.workspace.run_until_success(&format_command(&format!("report --out {node}.json"), node));
    }
    chain.workspace.run(&format_command("propose 0.json 1.json 2.json 3.json --out statement.json", 0));
    (0..3).for_each(|node| drop(chain.workspace.run(&format_command("approve statement.json", node))));
    chain.wait_for_next_epoch(&VALIDATORS);

    // Blocks and results then need the shares and the applications of both restored nodes.
    chain.kill_nodes(&[3]);
    chain.wait_for_new_results(2, lost_nodes);
    assert_eq!(fetch_json(&(chain.get_url(0) + &saved_path))["block_hash"], saved_hash);
    chain.assert_genesis_balance(0);
}
