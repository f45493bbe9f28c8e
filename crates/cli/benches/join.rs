//! Measures how long a new node takes to join a pruned chain with the shortest retention: `init`, `sync-state`, and its
//! start until it is ready. Then the same for a validator that has lost its disk, until it votes.
//!
//! The history is certified and written directly. Its last 1,000 blocks have 1,000 transactions a second, and the others
//! are empty. Four validator processes continue it. Run it with `cargo bench -p tiercert --bench join -- [HEIGHT_COUNT]`.

#![forbid(unsafe_code)]

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant, SystemTime},
};

use rayon::prelude::*;
use tiercert_config::{ApiConfig, Keys, NodeConfig, install_validator, replace_json};
use tiercert_consensus::Metadata;
use tiercert_crypto::testing::TestChain;
use tiercert_devnet::PortRange;
use tiercert_types::{
    Block, BlockKind, Commitments, Header, Height, Record, State, Status, Transaction, ValidatorIndex,
};

const VALIDATOR_COUNT: usize = 4;
const RETAINED_BLOCK_COUNT: u64 = 400;
const LOADED_BLOCK_COUNT: u64 = 1000;
const TIMEOUT: Duration = Duration::from_secs(600);

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn spawn_command(directory: &Path, arguments: &str) -> Process {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tiercert"));
    Process(command.args(arguments.split(' ')).current_dir(directory).stdout(Stdio::null()).spawn().unwrap())
}

fn run_command(directory: &Path, arguments: &str) {
    assert!(spawn_command(directory, arguments).0.wait().unwrap().success(), "{arguments}");
}

fn wait_for_status(url: &str, condition: impl Fn(&Status) -> bool) -> Status {
    let fetch_status = || {
        let mut response = ureq::get(format!("{url}/v1/status")).config().proxy(None).build().call().ok()?;
        serde_json::from_reader(response.body_mut().as_reader()).ok()
    };
    let start = Instant::now();
    loop {
        match fetch_status() {
            Some(status) if condition(&status) => return status,
            status => assert!(start.elapsed() < TIMEOUT, "{url} has the status {status:?}"),
        }
        thread::sleep(Duration::from_millis(20));
    }
}

fn build_history(chain: &TestChain, height_count: u64) -> Vec<Record> {
    let metadata = Metadata::for_genesis(VALIDATOR_COUNT).encode(&Commitments::new(BlockKind::Regular, &[]));
    let mut parent_hash = chain.genesis.chain_id;
    let seal_block = |height: u64| {
        let transaction_count = if height + LOADED_BLOCK_COUNT > height_count { 500 } else { 0 };
        let transactions = Vec::from_iter((0..transaction_count).map(|index: u64| Transaction {
            payload: index.to_be_bytes().into_iter().cycle().take(250).collect(),
            expires_at_ms: chain.genesis.get_slot_time_ms(height) + 15_000,
        }));
        let header = Header { height, view: height, slot: height, parent_hash, ..Header::default() };
        let block = Block::seal(header, metadata.clone(), &transactions);
        parent_hash = block.hash;
        block
    };
    let blocks = Vec::from_iter((1..=height_count).map(seal_block));
    let mut records: Vec<_> =
        blocks.into_par_iter().map(|block| Record::Final(chain.certify_block(block))).collect();
    records.push(Record::Saved(chain.certify_saved(Height(height_count))));
    records
}

fn main() {
    let height_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(172_800);
    let (temporary_directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(9, None).unwrap());
    let (directory, get_address) =
        (temporary_directory.path(), |index| format!("127.0.0.1:{}", ports.get_port(index)));
    let get_url = |node| format!("http://{}", get_address(VALIDATOR_COUNT + node));
    let mut chain = TestChain::new(VALIDATOR_COUNT, 1);
    chain.edit_genesis(|genesis| {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        genesis.genesis_time_ms = now_ms - height_count * genesis.block_interval_ms;
        genesis.retain_blocks = Some(RETAINED_BLOCK_COUNT);
        (0..VALIDATOR_COUNT).for_each(|index| genesis.validators[index].address = get_address(index));
    });
    replace_json(&directory.join("genesis.json"), &*chain.genesis).unwrap();
    let (history, chain_id) = (build_history(&chain, height_count), chain.genesis.chain_id);
    // Validator 0 is the archive.
    (0..VALIDATOR_COUNT).into_par_iter().for_each(|index| {
        let config = NodeConfig {
            genesis: "../genesis.json".into(),
            api: ApiConfig {
                address: get_address(VALIDATOR_COUNT + index).parse().unwrap(),
                ..ApiConfig::default()
            },
            archive: index == 0,
            archives: Vec::from_iter((index > 0).then(|| get_url(0))),
            ..NodeConfig::new(index as u32, chain_id, get_address(index).parse().unwrap())
        };
        let keys = Keys {
            vote_secret: chain.vote_secrets[index].clone(),
            transport_secret: chain.transport_secrets[index].clone(),
        };
        let path = directory.join(index.to_string());
        install_validator(&path, &config, &chain.genesis, &keys, chain.share_secrets[index].clone()).unwrap();
        let (mut writer, ..) =
            tiercert_storage::open(&path.join("data"), chain_id, ValidatorIndex(index as u32)).unwrap();
        history.chunks(100).for_each(|records| writer.append(records).unwrap());
        writer.sync().unwrap();
    });
    let start_node = |node| spawn_command(directory, &format!("node --config {node}/config.toml"));
    let mut validators = Vec::from_iter((0..VALIDATOR_COUNT).map(start_node));
    let is_pruned = |status: &Status| status.earliest_height + 2 * RETAINED_BLOCK_COUNT > height_count;
    wait_for_status(&get_url(1), |status| status.saved_height > height_count && is_pruned(status));

    let join_chain = |name: &str, node: usize, start: Instant| {
        run_command(directory, &format!("sync-state --config {node}/config.toml --endpoint {}", get_url(1)));
        let (sync_time, process) = (start.elapsed(), start_node(node));
        let is_ready =
            |status: &Status| status.state == State::Ready && status.voting == (node < VALIDATOR_COUNT);
        let status = wait_for_status(&get_url(node), is_ready);
        let (first, last, time) = (status.earliest_height, status.full_height, start.elapsed());
        println!(
            "{name}: synced after {sync_time:.1?}, ready after {time:.1?}, with the heights {first} to {last}"
        );
        process
    };
    let (start, address) = (Instant::now(), get_address(2 * VALIDATOR_COUNT));
    run_command(
        directory,
        &format!("init --dir 4 --genesis genesis.json --api-address {address} --upstream {}", get_url(1)),
    );
    let _follower = join_chain("a new follower", VALIDATOR_COUNT, start);
    validators.pop();
    fs::remove_dir_all(directory.join("3/data")).unwrap();
    validators.push(join_chain("a validator with a new disk", 3, Instant::now()));
}
