//! The executable: as a node's child, and its commands for wallets.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command, thread, time::Duration};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::tempdir;
use tiercert_application::{
    ApplicationCommand, CheckError, Options, RestoreError, Restorer,
    testing::{TestNode, create_options, create_transaction, run_future},
};
use tiercert_ledger::Account;
use tiercert_types::{Hash, SnapshotInfo};

use crate::support::*;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_tiercert-ledger");

/// The ledger writes its process id to the file `pid`.
fn create_child_options(directory: &Path, genesis_text: &str) -> Options {
    let mut options = create_options(directory, genesis_text);
    let script =
        r#"echo $$ > "$1/pid"; exec "$0" serve --directory "$1" --address "$2" --snapshot-interval 4"#;
    let template = format!("sh -c '{script}' '{EXECUTABLE}' {{directory}} {{address}}");
    options.command = Some(ApplicationCommand::parse(&template, &options.address, directory).unwrap());
    options
}

/// Returns a node after its first block.
fn start_node(directory: &Path, genesis_text: &str) -> TestNode {
    let node = TestNode::start(create_child_options(directory, genesis_text), Default::default());
    node.store_block(&[]);
    node.certify_blocks();
    node
}

/// Returns the standard output, or else the standard error.
fn run_command(directory: &Path, arguments: &str) -> Result<String, String> {
    let output = Command::new(EXECUTABLE).args(arguments.split(' ')).current_dir(directory).output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap().trim().into());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

#[test]
fn transfer_of_the_commands_succeeds_and_its_overdraft_is_refused() {
    let directory = tempdir().unwrap();
    let (run, key_path) =
        (|arguments: &str| run_command(directory.path(), arguments), directory.path().join("a.key"));
    let (sender, recipient) = (run("keygen --out a.key").unwrap(), get_key(1));
    assert_eq!(key_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(run("keygen --out a.key").unwrap_err().contains("File exists"));
    assert!(
        run(&format!("genesis --account {}=1", "00".repeat(32)))
            .unwrap_err()
            .contains("no Ed25519 public key")
    );
    fs::write(&key_path, format!("\u{feff}{}\r\n", fs::read_to_string(&key_path).unwrap().trim())).unwrap();
    let node = start_node(directory.path(), &run(&format!("genesis --account {sender}=100")).unwrap());
    let [payment, overdraft] = [0, 1].map(|nonce| {
        let arguments = format!(
            "transfer --key a.key --chain-id {CHAIN_ID} --recipient {recipient} --amount 60 --nonce {nonce}"
        );
        create_transaction(const_hex::decode(run(&arguments).unwrap()).unwrap())
    });
    assert_eq!(node.check_transaction(&payment), Ok(1));
    let log = "the amount 60 exceeds the balance 40".into();
    assert_eq!(
        node.check_transaction(&overdraft),
        Err(CheckError::Rejected { code: 4, codespace: "ledger".into(), log })
    );
    node.store_block(&[payment]);
    let votes = node.wait_until_executed().votes;

    let node = node.restart(|options| {
        fs::File::open(options.results_directory.join("application.lock")).unwrap().lock().unwrap();
        run("rollback --directory . --app-height 1").unwrap();
    });
    let status = node.wait_until_executed();
    assert_eq!((status.votes, status.recent_costs.back().unwrap().transaction_count), (votes, 1));
    node.certify_blocks();
    let certified = node.application.read_results(2).unwrap();
    let proof = get_proof_bytes(
        run_future(node.application.send_query(Default::default(), build_query(&recipient))).unwrap(),
    );
    assert_eq!(certified.results[0].code, 0);
    assert_eq!(
        verify_proof(&proof, &recipient, &certified.execution.app_hash),
        Some(Account { balance: 60, nonce: 0 })
    );
}

#[test]
fn sigkill_during_the_execution_changes_no_result() {
    let genesis_text = create_genesis(&[1000]).encode_file().unwrap();
    let transactions = Vec::from_iter(
        (0..320).map(|nonce| create_transaction(sign_transfer(0, 1 + nonce as u8 % 50, 1, nonce))),
    );
    let run_chain = |kill_height: Option<u64>| {
        let directory = tempdir().unwrap();
        let node = start_node(directory.path(), &genesis_text);
        let pid = fs::read_to_string(directory.path().join("pid")).unwrap().trim().parse().unwrap();
        transactions.chunks(20).for_each(|block| _ = node.store_block(block));
        if let Some(kill_height) = kill_height {
            node.wait_until(|status| status.app_height >= kill_height);
            thread::sleep(Duration::from_micros(300 * kill_height));
            kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
            node.wait_until(|status| status.failure_count > 0);
        }
        node.certify_blocks();
        assert!(node.application.read_results(17).unwrap().results.iter().all(|result| result.code == 0));
        node.chain.executions.lock().clone()
    };
    let expected = run_chain(None);
    for kill_height in 1..=16 {
        assert_eq!(run_chain(Some(kill_height)), expected, "after a kill at height {kill_height}");
    }
}

/// The million accounts are in the order of their paths, so only the hash after the last chunk refutes them.
#[test]
fn false_snapshot_takes_no_memory() {
    let mut keys = Vec::from_iter((0..1_u32 << 20).map(|index| Hash::compute(&[&index.to_le_bytes()])));
    keys.sort_by_cached_key(|key| Hash::compute(&[&key.0]));
    let encode_chunk =
        |keys: &[Hash]| borsh::to_vec(&Vec::from_iter(keys.iter().map(|key| (key, 1_u64, 0_u64))));
    let chunks = Vec::from_iter(keys.chunks(16_384).map(|keys| encode_chunk(keys).unwrap()));
    let (app_hash, chunk_hashes) =
        (Hash::default(), Vec::from_iter(chunks.iter().map(|chunk| Hash::compute(&[chunk]))));
    let metadata = borsh::to_vec(&(CHAIN_ID, 4_u64, app_hash, chunk_hashes)).unwrap();
    let hash = Hash::compute(&[&metadata]).0.to_vec();
    let snapshot =
        SnapshotInfo { app_height: 4, format: 1, chunk_count: chunks.len() as u32, hash, metadata };

    let directory = tempdir().unwrap();
    let options = create_child_options(directory.path(), r#"{"chain_id": "ledger"}"#);
    let read_peak_kb = || {
        let pid = fs::read_to_string(directory.path().join("pid")).unwrap();
        let status = fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    run_future(async {
        let (mut restorer, mut last_index) = (Restorer::connect(&options).await.unwrap(), 0);
        restorer.get_state().await.unwrap();
        let initial_kb = read_peak_kb();
        let fetch_chunk = async |index| {
            last_index = index;
            Ok(chunks[index as usize].clone())
        };
        let result = restorer.restore_snapshot(&snapshot, &app_hash.0, "liar", fetch_chunk).await;
        assert!(matches!(result, Err(RestoreError::Rejected(_))) && last_index == 63, "{result:?}");
        let added_kb = read_peak_kb() - initial_kb;
        assert!(added_kb < 24_000, "{added_kb} KB for 48 MiB of accounts");
    });
}
