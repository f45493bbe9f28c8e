//! The procedure of `docs/recovery.md` after more than f validators have lost their disks.

use std::fs;

use tiercert_devnet::PortRange;
use tiercert_types::{ForceSummary, State, VoteLogState};

use crate::support::{TestCluster, assert_retained, wait_for_status};

fn format_command(cluster: &TestCluster, arguments: &str, index: u32) -> String {
    format!(
        "epoch force {arguments} --config {}",
        cluster.processes.get_layout().validators[&index].config.display()
    )
}

fn format_proposal(cluster: &TestCluster, reporters: &[u32]) -> String {
    let files = String::from_iter(reporters.iter().map(|index| format!(" report-{index}.json")));
    format_command(cluster, &format!("propose --out statement.json{files}"), reporters[0])
}

fn format_report(cluster: &TestCluster, index: u32) -> String {
    format_command(cluster, &format!("report --out report-{index}.json"), index)
}

fn format_approval(cluster: &TestCluster, index: u32) -> String {
    format_command(cluster, "approve statement.json", index)
}

fn lose_disks(cluster: &mut TestCluster, indices: &[u32]) {
    cluster.processes.kill(indices);
    for index in indices {
        fs::remove_dir_all(&cluster.processes.get_layout().validators[index].data_dir).unwrap();
    }
    cluster.restart(indices);
}

/// A validator refuses until the halt has lasted long enough.
fn write_reports(cluster: &TestCluster, reporters: &[u32]) {
    for &index in reporters {
        cluster.workspace.run_until_success(&format_report(cluster, index));
    }
}

#[test]
fn chain_resumes_with_every_saved_block_after_4_of_10_validators_lose_their_disks() {
    let (mut cluster, all) = (TestCluster::start(10), Vec::from_iter(0..10));
    let proofs = [0, 5].map(|index| cluster.save_transaction(index, "before the loss"));
    cluster.workspace.spawn(&format_report(&cluster, 9)).assert_exit(1, "so it does not report");

    lose_disks(&mut cluster, &all[..4]);
    // Validator 0 takes no part.
    write_reports(&cluster, &all[1..]);
    cluster
        .workspace
        .spawn(&format_proposal(&cluster, &all[4..]))
        .assert_exit(1, "6 reports, expected at least t = 7");
    let text = cluster.workspace.run(&format_proposal(&cluster, &all[1..]));
    assert!(
        text.contains("Current logs: 6, validators [4, 5, 6, 7, 8, 9]")
            && text.contains("forks the chain unless"),
        "{text}"
    );
    cluster.workspace.spawn(&format_approval(&cluster, 0)).assert_exit(1, "has not reported");
    let summary: ForceSummary =
        serde_json::from_str(&cluster.workspace.run(&(format_approval(&cluster, 0) + " --dry-run --json")))
            .unwrap();

    all[1..7].iter().for_each(|&index| drop(cluster.workspace.run(&format_approval(&cluster, index))));
    cluster.processes.kill(&all);
    cluster.restart(&all);
    wait_for_status(&cluster.get_api_url(7), |status| status.epoch == 0);
    cluster.workspace.run(&format_approval(&cluster, 7));
    for &index in &all {
        let url = cluster.get_api_url(index);
        wait_for_status(&url, |status| {
            (status.epoch, status.state, status.vote_log) == (1, State::Ready, Some(VoteLogState::Confirmed))
        });
        proofs.iter().for_each(|proof| assert_retained(&url, proof));
    }
    // A client that has only the genesis verifies the chain across the handover.
    let connection = format!("--genesis genesis.json --endpoint {}", cluster.get_api_url(0));
    cluster.workspace.run(&format!("submit --text payment --level saved {connection}"));
    let block_count = summary.height.0 + 2;
    let text = cluster
        .workspace
        .run(&format!("watch --from-height 1 --count {block_count} --level saved --json {connection}"));
    assert!(text.contains(&summary.block_hash.to_string()), "{text}");
}

/// The lost disks held the shares of a ceremony, and the full certificates need one of those.
#[test]
fn follower_and_derived_shares_outlast_a_forced_handover_of_a_later_epoch() {
    let (mut cluster, ports) = (TestCluster::start(4), PortRange::reserve(1, None).unwrap());
    let (address, upstream) = (format!("127.0.0.1:{}", ports.get_port(0)), cluster.get_api_url(3));
    let connection = format!("--genesis genesis.json --endpoint http://{address}");
    cluster.workspace.run(&format!(
        "init --dir follower --genesis genesis.json --api-address {address} --upstream {upstream}"
    ));
    let _follower = cluster.workspace.spawn("node --config follower/config.toml");
    cluster.workspace.run(&format!(
        "epoch propose --refresh-shares --out change.json --genesis genesis.json --endpoint {upstream}"
    ));
    for index in 0..3 {
        cluster
            .workspace
            .run(&format_approval(&cluster, index).replace("force approve statement", "approve change"));
    }
    wait_for_status(&format!("http://{address}"), |status| (status.epoch, status.state) == (1, State::Ready));
    cluster.workspace.run(&format!("submit --text before --level saved {connection}"));

    // They need the share of validator 2 too, which it now has only in memory.
    let entries = fs::read_dir(&cluster.processes.get_layout().validators[&2].data_dir).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    fs::write(paths.find(|path| path.extension() == Some("share".as_ref())).unwrap(), "damaged").unwrap();
    lose_disks(&mut cluster, &[0, 1]);
    write_reports(&cluster, &[1, 2, 3]);
    cluster
        .workspace
        .spawn(&format_command(&cluster, "report --out genesis.json", 2))
        .assert_exit(2, "has other content");
    cluster.workspace.run(&format_proposal(&cluster, &[1, 2, 3]));
    cluster.processes.kill(&[0]);
    [1, 2, 3].into_iter().for_each(|index| drop(cluster.workspace.run(&format_approval(&cluster, index))));
    wait_for_status(&format!("http://{address}"), |status| (status.epoch, status.state) == (2, State::Ready));
    cluster.workspace.run(&format!("submit --text after --level saved {connection}"));
    cluster.restart(&[0]);
    wait_for_status(&cluster.get_api_url(0), |status| (status.epoch, status.state) == (2, State::Ready));
}
