//! The Rust client, `watch` and `verify` across real changes of the validator set.

use std::{fs, ops::Range};

use serde_json::Value;
use tiercert_client::{Client, FollowEvent, Level, Options, Outcome, Start, Transaction};
use tiercert_types::TransactionProof;

use crate::support::{TestCluster, create_transaction, wait_for};

const JOINERS: Range<u32> = 4..8;

fn approve_change(cluster: &TestCluster, approvers: Range<u32>, roster: Range<u32>, options: &str) {
    let entries = String::from_iter(roster.map(|index| format!(" validators/{index}/roster-entry.toml")));
    let (file, url) = (format!("change-{}.json", approvers.start), cluster.get_api_url(approvers.start));
    cluster.workspace.run(&format!(
        "epoch propose --genesis genesis.json --endpoint {url} --out {file} {options} --roster{entries}"
    ));
    for index in approvers {
        cluster.workspace.run(&format!("epoch approve {file} --config validators/{index}/config.toml"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_clients_follow_three_changes_and_old_proofs_stay_valid() {
    let mut cluster = TestCluster::start_with(8, |spec| {
        spec.set_rosters(vec![(0..4).collect(), (0..8).collect()], &spec.list_local_api_urls())
    });
    let (genesis, urls) =
        (cluster.get_genesis().clone(), Vec::from_iter((0..8).map(|index| cluster.get_api_url(index))));
    let create_client = || Client::new(genesis.clone(), &urls, Options::default()).unwrap();
    let connection = format!(
        "--genesis genesis.json{}",
        String::from_iter(urls.iter().map(|url| format!(" --endpoint {url}")))
    );
    let watch = cluster.workspace.spawn(&format!("watch {connection} --from-height 1 --level saved --json"));
    let (wallet, mut subscriber) = (create_client(), create_client().follow(Level::Full, Start::Height(1)));
    let (mut payments, mut block_hashes) = (Vec::<(Transaction, TransactionProof)>::new(), Vec::new());
    let mut pay_until_epoch = async |epoch: u64| {
        while payments.last().is_none_or(|(_, proof)| proof.finality.header.epoch < epoch) {
            assert!(payments.len() < 300, "epoch {epoch} does not begin");
            let transaction =
                serde_json::from_value(create_transaction(&payments.len().to_string())).unwrap();
            let timeout = std::time::Duration::from_secs(60);
            let proof = wallet.submit_and_wait(&transaction, Level::Saved, timeout).await.unwrap().value;
            while (block_hashes.len() as u64) < proof.finality.header.height {
                let event = tokio::time::timeout(timeout, subscriber.next_event()).await.unwrap();
                if let FollowEvent::Finality(served) = event.unwrap() {
                    block_hashes.push(served.value.block_hash);
                }
            }
            assert_eq!(block_hashes.last(), Some(&proof.finality.block_hash));
            payments.push((transaction, proof));
        }
    };
    pay_until_epoch(0).await;
    approve_change(&cluster, 0..3, 0..8, "");
    pay_until_epoch(1).await;
    approve_change(&cluster, 2..8, JOINERS, "");
    pay_until_epoch(2).await;
    cluster.processes.kill(&[0, 1, 2, 3]);
    approve_change(&cluster, 5..8, JOINERS, "--new-group-key");
    pay_until_epoch(3).await;

    let lines = wait_for("the last block from `watch`", || {
        let lines = Vec::from_iter(
            watch.read_stdout().lines().map_while(|line| serde_json::from_str::<Value>(line).ok()),
        );
        (lines.len() >= block_hashes.len()).then_some(lines)
    });
    assert!(block_hashes.iter().zip(&lines).all(|(hash, line)| line["block_hash"] == hash.to_string()));
    let (newcomer, workspace) = (create_client(), &cluster.workspace);
    payments.dedup_by_key(|(_, proof)| proof.finality.header.epoch);
    assert_eq!(payments.len(), 4);
    for (transaction, proof) in payments.iter().rev() {
        let epoch = proof.finality.header.epoch;
        let outcome = newcomer.get_outcome(&proof.id, transaction.expires_at_ms, Level::Saved).await.unwrap();
        assert!(
            matches!(&outcome, Outcome::Included { proof: found } if found.finality.block_hash == proof.finality.block_hash)
        );
        fs::write(workspace.get_path("proof.json"), serde_json::to_string(proof).unwrap()).unwrap();
        workspace.run(&format!("verify proof.json --level saved {connection}"));
        let group_key_options = format!("--group-key {} --chain-id {}", genesis.group_key, genesis.chain_id);
        workspace
            .spawn(&format!("verify proof.json {group_key_options}"))
            .assert_exit(i32::from(epoch == 3), "");
        // The output of `outcome` carries its handovers.
        let selection = format!("--id {} --expires-at-ms {}", proof.id, transaction.expires_at_ms);
        let output = workspace.run(&format!("outcome {connection} {selection} --level saved --json"));
        fs::write(workspace.get_path("outcome.json"), output).unwrap();
        workspace.run("verify outcome.json --level saved --genesis genesis.json");
    }
}
