//! The submissions of a follower's clients, on real processes.

use std::{fs, io::Read, process::Command, thread, time::Duration};

use rustix::process::Signal;
use serde_json::Value;
use tiercert_devnet::PortRange;
use tiercert_types::{Level, State};

use crate::{
    drain::run_undisturbed_trial,
    followers::{start_follower, start_follower_on},
    probes::open_request,
    support::{
        EXECUTABLE, TestCluster, create_transaction, fetch_json, finalize_transaction, send_request,
        wait_for, wait_for_status,
    },
};

/// Sends a transaction until it is accepted, and returns its payload.
pub fn submit_until_accepted(api_url: &str, payload: &str) -> Value {
    let (url, transaction) = (format!("{api_url}/v1/transactions"), create_transaction(payload));
    wait_for("an accepted transaction", || (send_request(&url, Some(&transaction)).0 == 202).then_some(()));
    transaction["payload"].clone()
}

/// Waits for the last of `payloads`, and checks that the blocks hold them all, in their order.
#[track_caller]
pub fn assert_final_order(api_url: &str, payloads: &[Value]) {
    let (mut height, mut included) = (0, Vec::new());
    wait_for("the last transaction", || {
        while height < wait_for_status(api_url, |_| true).full_height {
            height += 1;
            let block = fetch_json(&format!("{api_url}/v1/blocks/{height}"));
            let all_payloads =
                block["transactions"].as_array()?.iter().map(|transaction| &transaction["payload"]);
            included.extend(all_payloads.filter(|payload| payloads.contains(payload)).cloned());
        }
        included.contains(payloads.last()?).then_some(())
    });
    assert_eq!(included, payloads);
}

#[test]
fn follower_resends_in_order_what_a_failed_upstream_had_accepted() {
    let mut cluster = TestCluster::start(4);
    let follower = start_follower(&cluster, "follower", &[0, 1].map(|index| cluster.get_api_url(index)));
    let submit = |number: u32| submit_until_accepted(&follower.api_url, &number.to_string());
    wait_for_status(&follower.api_url, |status| status.state == State::Ready);
    let mut payloads = vec![submit(0)];
    cluster.block_links(|sender, _| sender == 0);
    payloads.extend((1..10).map(submit));
    cluster.processes.kill(&[0]);
    payloads.extend((10..20).map(submit));
    assert_final_order(&follower.api_url, &payloads);
}

#[test]
fn follower_reports_an_unknown_outcome_for_what_a_lost_upstream_may_hold_and_resends_it() {
    let mut cluster = TestCluster::start(4);
    let follower = start_follower(&cluster, "follower", &[cluster.get_api_url(0)]);
    let (url, transaction) = (format!("{}/v1/transactions", follower.api_url), create_transaction("unknown"));
    let code = wait_for("a submission that is forwarded", || {
        cluster.processes.resume(&[0]);
        wait_for_status(&follower.api_url, |status| status.state == State::Ready);
        cluster.processes.pause(&[0]);
        // On a busy machine, the follower may stop being ready before the request arrives.
        let (code, body) = send_request(&url, Some(&transaction));
        (code != 503 || body.to_string().contains("no upstream of this follower")).then_some(code)
    });
    assert_eq!(code, 504);
    cluster.processes.kill(&[0]);
    cluster.restart(&[0]);
    assert_final_order(&follower.api_url, &[transaction["payload"].clone()]);
}

#[test]
fn followers_that_list_each_other_forward_past_a_drained_validator_and_stopped_upstreams() {
    let (cluster, closed_ports) = (TestCluster::start(4), PortRange::reserve(2, None).unwrap());
    let ports = [(); 2].map(|()| PortRange::reserve(1, None).unwrap());
    let format_url = |port: u16| format!("http://127.0.0.1:{port}");
    let list_upstreams = |other: &PortRange| {
        let others = [other.get_port(0), closed_ports.get_port(0), closed_ports.get_port(1)].map(format_url);
        [&[cluster.get_api_url(0)], &others[..], &[cluster.get_api_url(1)]].concat()
    };
    let (upstreams, [first_port, second_port]) = ([&ports[1], &ports[0]].map(list_upstreams), ports);
    let first = start_follower_on(&cluster, "first", &upstreams[0], first_port);
    let second = start_follower_on(&cluster, "second", &upstreams[1], second_port);
    let config = cluster.processes.get_layout().validators[&0].config.display();
    run_undisturbed_trial(|| cluster.workspace.spawn(&format!("drain --config {config}"))).assert_exit(0, "");
    for follower in [&first, &second] {
        finalize_transaction(cluster.get_genesis(), &follower.api_url, &follower.api_url, Level::Full);
    }
}

#[test]
fn drain_of_a_follower_succeeds_only_once_its_transactions_are_saved() {
    let cluster = TestCluster::start(4);
    let follower = start_follower(&cluster, "follower", &[cluster.get_api_url(0)]);
    let (api_url, command) = (&follower.api_url, "drain --config follower/config.toml");
    let (url, transaction) = (format!("{api_url}/v1/transactions"), create_transaction("pending"));
    let id = wait_for("a transaction that is accepted during a halt", || {
        cluster.processes.resume(&[2, 3]);
        wait_for_status(&cluster.get_api_url(0), |status| status.state == State::Ready);
        wait_for_status(api_url, |status| status.state == State::Ready);
        cluster.processes.pause(&[2, 3]);
        let (code, body) = send_request(&url, Some(&transaction));
        (code == 202).then(|| body["id"].as_str().unwrap().to_owned())
    });
    cluster.workspace.spawn(command).assert_exit(1, "not safe to stop");

    cluster.processes.resume(&[2, 3]);
    cluster.workspace.run_until_success(command);
    fetch_json(&format!("{url}/{id}?level=saved"));
    assert_eq!(send_request(&url, Some(&create_transaction("refused"))).0, 503);
    cluster.workspace.run(&format!("{command} --undo"));
    finalize_transaction(cluster.get_genesis(), api_url, "after the undo", Level::Full);
}

#[test]
fn forwards_of_many_clients_stay_within_the_reserve_of_file_descriptors() {
    const CLIENT_COUNT: usize = 200;
    const RESERVED_COUNT: usize = 2 * 4 + 128;
    let cluster = TestCluster::start(4);
    let mut follower = start_follower(&cluster, "follower", &[cluster.get_api_url(0)]);
    follower.process.send_signal(Signal::KILL);
    wait_for("the exit", || follower.process.poll_exit());
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -n 1024 && exec \"$0\" node --config follower/config.toml", EXECUTABLE]);
    follower.process = cluster.workspace.spawn_command(command);
    wait_for_status(&follower.api_url, |status| status.state == State::Ready);

    cluster.processes.pause(&[0]);
    let mut connections = Vec::from_iter((0..CLIENT_COUNT).map(|client| {
        let body = create_transaction(&client.to_string()).to_string();
        let headers =
            format!("host: follower\r\nx-forwarded-for: 192.0.2.{client}\r\ncontent-length: {}", body.len());
        open_request(&follower.api_url, &format!("POST /v1/transactions HTTP/1.1\r\n{headers}\r\n\r\n{body}"))
    }));
    let directory = format!("/proc/{}/fd", follower.process.get_pid().as_raw_nonzero());
    for _ in 0..10 {
        let descriptor_count = fs::read_dir(&directory).unwrap().count();
        assert!(descriptor_count <= CLIENT_COUNT + RESERVED_COUNT, "{descriptor_count} descriptors");
        thread::sleep(Duration::from_millis(50));
    }
    cluster.processes.resume(&[0]);
    connections.iter_mut().for_each(|connection| connection.read_exact(&mut [0]).unwrap());
}
