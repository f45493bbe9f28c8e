//! `epoch propose`, `approve` and `status`, and the key ceremony on real processes.

use std::fs;

use serde_json::Value;
use tiercert_devnet::PortRange;
use tiercert_dkg::{CeremonyStatus, Step};
use tiercert_types::{GenesisValidator, Role, State};

use crate::support::{TestCluster, create_transaction, send_request, wait_for, wait_for_status};

fn format_connection(cluster: &TestCluster) -> String {
    format!("--genesis genesis.json --endpoint {}", cluster.get_api_url(0))
}

fn format_approval(cluster: &TestCluster, file: &str, index: u32) -> String {
    format!(
        "epoch approve {file} --config {}",
        cluster.processes.get_layout().validators[&index].config.display()
    )
}

fn wait_for_change(cluster: &TestCluster, condition: impl Fn(&CeremonyStatus) -> bool) -> CeremonyStatus {
    let arguments = format!("epoch status --json {}", format_connection(cluster));
    wait_for("the status of the change", || {
        Some(serde_json::from_str(&cluster.workspace.run(&arguments)).unwrap()).filter(&condition)
    })
}

fn restart_all(cluster: &mut TestCluster) {
    cluster.processes.kill(&[0, 1, 2, 3]);
    cluster.restart(&[0, 1, 2, 3]);
    cluster.wait_until_saving();
}

#[test]
fn approvals_outlast_a_restart_and_a_stalled_ceremony_names_the_absent_validator() {
    let mut cluster = TestCluster::start(4);
    let connection = format_connection(&cluster);
    let summary =
        cluster.workspace.run(&format!("epoch propose --out wide.json --set share_width=40 {connection}"));
    assert!(summary.contains("share_width: 1 -> 40"), "{summary}");
    cluster.workspace.run(&format!("epoch propose --out rival.json {connection}"));
    cluster.workspace.run(&(format_approval(&cluster, "wide.json", 3) + " --dry-run"));
    (0..2).for_each(|index| drop(cluster.workspace.run(&format_approval(&cluster, "wide.json", index))));
    restart_all(&mut cluster);
    wait_for_change(&cluster, |status| {
        status.proposals.first().is_some_and(|proposal| proposal.approvers.len() == 2)
    });
    cluster
        .workspace
        .spawn(&format_approval(&cluster, "rival.json", 0))
        .assert_exit(1, "the next change needs 2");

    cluster.processes.kill(&[3]);
    cluster.workspace.run(&format_approval(&cluster, "wide.json", 2));
    wait_for_change(&cluster, |status| {
        status
            .change
            .as_ref()
            .is_some_and(|change| change.step == Step::Attest && change.waiting_for.len() == 1)
    });
    let text = cluster.workspace.run(&format!("epoch status {connection}"));
    assert!(text.contains("lacks at least 1 of its attestations.\nWaiting for validator 3 at "), "{text}");
    cluster.save_transaction(0, "during the change");
}

/// Submits `count` transactions together, and returns the most that one block holds once they are final.
fn measure_block_capacity(cluster: &TestCluster, count: usize) -> u64 {
    let api_url = cluster.get_api_url(0);
    let first_height = wait_for_status(&api_url, |_| true).preliminary_height + 1;
    let batch = Value::from_iter((0..count).map(|index| create_transaction(&format!("{index} of {count}"))));
    wait_for("an accepted batch", || {
        let (_, results) = send_request(&format!("{api_url}/v1/transactions/batch"), Some(&batch));
        results.as_array()?.iter().all(|result| result["id"].is_string()).then_some(())
    });
    wait_for("the blocks of the batch", || {
        let (_, blocks) =
            send_request(&format!("{api_url}/v1/blocks?from_height={first_height}&limit=1000"), None);
        let counts =
            blocks.as_array()?.iter().map(|block| block["header"]["transaction_count"].as_u64().unwrap());
        counts.clone().max().filter(|_| counts.sum::<u64>() == count as u64)
    })
}

#[test]
fn a_change_raises_max_transactions_per_second() {
    let cluster = TestCluster::start_with(4, |spec| spec.parameters.max_transactions_per_second = 200);
    let capacity = cluster.get_genesis().block_interval_ms / 5;
    assert_eq!(measure_block_capacity(&cluster, 5 * capacity as usize), capacity);
    let arguments = format!("--set max_transactions_per_second=250000 {}", format_connection(&cluster));
    let summary = cluster.workspace.run(&format!("epoch propose --out faster.json {arguments}"));
    assert!(summary.contains("max_transactions_per_second: 200 -> 250000"), "{summary}");
    (0..3).for_each(|index| drop(cluster.workspace.run(&format_approval(&cluster, "faster.json", index))));
    wait_for_change(&cluster, |status| status.epoch.0 == 1);
    assert!(measure_block_capacity(&cluster, 1000) > capacity);
}

#[test]
fn joiner_behind_a_follower_votes_and_leaves_and_a_lost_share_is_derived_again() {
    let (mut cluster, ports) = (TestCluster::start(4), PortRange::reserve(3, None).unwrap());
    let [relay_address, joiner_address, peer_address] =
        [0, 1, 2].map(|index| format!("127.0.0.1:{}", ports.get_port(index)));
    let workspace = &cluster.workspace;
    workspace.run(&format!("keygen --dir joiner --region 0 --address {peer_address}"));
    let start_follower = |name: &str, address: &str, upstream: String| {
        workspace.run(&format!(
            "init --dir {name} --genesis genesis.json --api-address {address} --upstream {upstream}"
        ));
        workspace.spawn(&format!("node --config {name}/config.toml"))
    };
    let _followers = [
        start_follower("relay", &relay_address, cluster.get_api_url(1)),
        start_follower("joiner", &joiner_address, format!("http://{relay_address}")),
    ];
    let format_entry = |entry: &GenesisValidator| {
        let GenesisValidator { region, address, vote_key, .. } = entry;
        let keys = format!("vote_key = '{vote_key}'\ntransport_key = '{}'", entry.transport_key.unwrap());
        format!("[[validators]]\nregion = '{region}'\naddress = '{address}'\n{keys}\n")
    };
    fs::write(
        workspace.get_path("present.toml"),
        String::from_iter(cluster.get_genesis().validators.iter().map(format_entry)),
    )
    .unwrap();
    let connection = format_connection(&cluster);
    workspace.run(&format!(
        "epoch propose --roster present.toml joiner/roster-entry.toml --out change.json {connection}"
    ));
    (0..3).for_each(|index| drop(workspace.run(&format_approval(&cluster, "change.json", index))));
    wait_for_change(&cluster, |status| status.epoch.0 == 1);
    cluster.workspace.run(&format!("submit --text payment --level saved {connection}"));

    cluster.processes.kill(&[0, 1, 2, 3]);
    let entries = fs::read_dir(&cluster.processes.get_layout().validators[&0].data_dir).unwrap();
    let is_derived = |path: &std::path::PathBuf| {
        path.extension().is_some_and(|name| name == "share" || name == "checkpoint")
    };
    assert!(
        entries.map(|entry| entry.unwrap().path()).filter(is_derived).flat_map(fs::remove_file).count() >= 2
    );
    // Without validator 3, each full certificate needs the shares of validator 0 and of the joiner.
    cluster.restart(&[0, 1, 2]);
    wait_for_status(&cluster.get_api_url(0), |status| status.state == State::Ready);
    cluster.workspace.run(&format!("submit --text payment --level saved {connection}"));

    cluster.restart(&[3]);
    let summary =
        cluster.workspace.run(&format!("epoch propose --roster present.toml --out next.json {connection}"));
    assert!(summary.contains("ends epoch 1 (sequence 1).\nValidators: 5 -> 4"), "{summary}");
    wait_for_status(&cluster.get_api_url(3), |status| status.state == State::Ready);
    (0..4).for_each(|index| drop(cluster.workspace.run(&format_approval(&cluster, "next.json", index))));
    wait_for_change(&cluster, |status| status.epoch.0 == 2);
    cluster.workspace.run(&format!("submit --text payment --level saved {connection}"));
    wait_for_status(&format!("http://{joiner_address}"), |status| {
        (status.state, status.role, status.voting) == (State::Ready, Role::Follower, false)
    });
}
