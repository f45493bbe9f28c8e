//! The ledger as a child of a node: a million accounts, of which 8 take part in half of the transfers.
//!
//! `taskset -c 0-7 cargo bench -p tiercert-ledger` runs it on 8 cores.

use std::{
    fs,
    time::{Duration, Instant},
};

use ed25519_dalek::SigningKey;
use rayon::prelude::*;
use tiercert_application::{
    ApplicationCommand, Options,
    testing::{TestNode, create_options, create_transaction, run_future},
};
use tiercert_ledger::{AccountKey, GenesisAccount, GenesisState, Transfer};
use tiercert_types::{ByteArray, Hash, Outcome, SUCCESS_CODE, Transaction};

const ACCOUNT_COUNT: usize = 1_000_000;
const HOT_ACCOUNT_COUNT: usize = 8;
const BLOCK_COUNT: usize = 40;
/// One block interval at 25,000 and at 1,000 transfers a second.
const PEAK_BLOCK_SIZE: usize = 12_500;
const SMALL_BLOCK_SIZE: usize = 500;

struct Wallets {
    keys: Vec<SigningKey>,
    nonces: Vec<u64>,
}

impl Wallets {
    fn get_key(&self, index: usize) -> AccountKey {
        ByteArray(self.keys[index].verifying_key().to_bytes())
    }

    fn sign_transfers(&mut self, chain_id: &Hash, count: usize) -> Vec<Transaction> {
        let transfers = Vec::from_iter((0..count).map(|_| {
            let hot = rand::random_range(0..HOT_ACCOUNT_COUNT);
            let [first, second] =
                rand::seq::index::sample_array(&mut rand::rng(), ACCOUNT_COUNT - HOT_ACCOUNT_COUNT)
                    .unwrap()
                    .map(|index| index + HOT_ACCOUNT_COUNT);
            let (sender, recipient) = match rand::random_range(0..4) {
                0 => (hot, first),
                1 => (first, hot),
                _ => (first, second),
            };
            let nonce = self.nonces[sender];
            self.nonces[sender] += 1;
            (
                sender,
                Transfer {
                    sender: self.get_key(sender),
                    recipient: self.get_key(recipient),
                    amount: 1,
                    nonce,
                },
            )
        }));
        transfers
            .par_iter()
            .map(|(sender, transfer)| create_transaction(transfer.sign(chain_id, &self.keys[*sender])))
            .collect()
    }
}

/// Returns a file of the ledger's process in /proc.
fn read_ledger_file(node: &TestNode, name: &str) -> String {
    let pid = fs::read_to_string(node.options.results_directory.with_file_name("pid")).unwrap();
    fs::read_to_string(format!("/proc/{}/{name}", pid.trim())).unwrap()
}

/// Returns the CPU time of the ledger and of this process. /proc counts it in units of 10 ms.
fn read_cpu_times_us(node: &TestNode) -> [u64; 2] {
    [read_ledger_file(node, "stat"), fs::read_to_string("/proc/self/stat").unwrap()].map(|stat| {
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap() * 10_000).sum()
    })
}

/// With `is_checked`, each block's transfers pass CheckTx while the previous block executes, and are then rechecked.
fn measure_blocks(node: &TestNode, wallets: &mut Wallets, block_size: usize, is_checked: bool) {
    let transactions = wallets.sign_transfers(&node.options.chain_id, BLOCK_COUNT * block_size);
    let (first_height, start_time, mut durations) =
        (node.wait_until_executed().app_height + 1, Instant::now(), Vec::new());
    let start_cpu_us = read_cpu_times_us(node);
    for (index, block) in transactions.chunks(block_size).chain([&[][..]]).enumerate() {
        let mut unchecked = if is_checked { block.to_vec() } else { Vec::new() };
        while !unchecked.is_empty() {
            let results = run_future(node.start_request(0, &unchecked, 0)).unwrap();
            let accepted_count =
                results.iter().take_while(|result| **result == Ok(Outcome::Accepted)).count();
            assert!(accepted_count > 0, "{:?}", results[0]);
            unchecked.drain(..accepted_count);
        }
        node.certify_blocks();
        durations.extend(
            node.application
                .get_status()
                .recent_costs
                .pop_back()
                .filter(|_| index > 0)
                .map(|cost| cost.duration),
        );
        node.store_block(block);
    }
    let rate = transactions.len() as f64 / start_time.elapsed().as_secs_f64();
    let [ledger_us, node_us] = [0, 1].map(|index| {
        (read_cpu_times_us(node)[index] - start_cpu_us[index]) as f64 / transactions.len() as f64
    });
    for app_height in (first_height..).take(BLOCK_COUNT) {
        let results = node.application.read_results(app_height).unwrap().results;
        assert_eq!(results.iter().filter(|result| result.code == SUCCESS_CODE).count(), block_size);
    }
    durations.sort_unstable();
    let [median, max]: [Duration; 2] = [durations[BLOCK_COUNT / 2], durations[BLOCK_COUNT - 1]];
    let checks = if is_checked {
        format!("{} pending checks", node.application.get_status().max_pending_checks)
    } else {
        "no checks".into()
    };
    println!(
        "blocks of {block_size}, {checks}: {rate:.0} transfers/s; a block takes {median:.1?}, at most {max:.1?}; \
         CPU for a transfer: ledger {ledger_us:.0} µs, node {node_us:.1} µs"
    );
}

fn main() {
    let keys = (0..ACCOUNT_COUNT).into_par_iter().map(|_| SigningKey::from_bytes(&rand::random())).collect();
    let mut wallets = Wallets { keys, nonces: vec![0; ACCOUNT_COUNT] };
    let accounts =
        (0..ACCOUNT_COUNT).map(|index| GenesisAccount { key: wallets.get_key(index), balance: 1 << 40 });
    let directory = tempfile::tempdir().unwrap();
    let mut options = create_options(
        directory.path(),
        &GenesisState { accounts: accounts.collect() }.encode_file().unwrap(),
    );
    // Each measurement includes a snapshot.
    let template = format!(
        r#"sh -c 'echo $$ > "$1/pid"; exec "$0" serve --directory "$1" --address "$2" --snapshot-interval 30' '{}' {{directory}} {{address}}"#,
        env!("CARGO_BIN_EXE_tiercert-ledger")
    );
    options.command = Some(ApplicationCommand::parse(&template, &options.address, directory.path()).unwrap());
    let node = TestNode::start(options, Default::default());
    node.store_block(&[]);
    measure_blocks(&node, &mut wallets, SMALL_BLOCK_SIZE, false);
    measure_blocks(&node, &mut wallets, PEAK_BLOCK_SIZE, false);
    measure_blocks(&node, &mut wallets, PEAK_BLOCK_SIZE, true);
    let process_status = read_ledger_file(&node, "status");
    println!(
        "peak memory: {}",
        process_status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim()
    );

    let start_time = Instant::now();
    let node = node.restart(|options| options.max_pending_checks = Some(Options::DEFAULT_MAX_PENDING_CHECKS));
    node.wait_until_executed();
    println!("restart after SIGKILL: {:.1?}", start_time.elapsed());
    measure_blocks(&node, &mut wallets, PEAK_BLOCK_SIZE, true);
}
