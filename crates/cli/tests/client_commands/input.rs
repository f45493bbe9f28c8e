//! The size limits of files, and the passwords of URLs.

use std::{fs::File, process::Command};

use serde_json::json;
use tiercert_client::{
    Transaction,
    testing::{Behavior, MockChain, build_chain, build_transaction},
};
use tiercert_crypto::testing::TestChain;

use crate::Workspace;

/// Runs `tiercert` with 2 GB of address space, and returns its exit status and standard error.
fn run_with_memory_limit(workspace: &Workspace, arguments: &str) -> (Option<i32>, String) {
    let output = Command::new("sh")
        .args([
            "-c",
            &format!("ulimit -v 2000000 && exec \"$0\" {arguments}"),
            env!("CARGO_BIN_EXE_tiercert"),
        ])
        .current_dir(&workspace.0)
        .stdin(File::open(workspace.0.path().join("proof.json")).unwrap())
        .output()
        .unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn oversized_input_has_exit_status_2_under_a_memory_limit() {
    let workspace = Workspace::new(&json!(build_chain(1).keys.genesis));
    let array = format!("[{}0]", r#"{"":0},"#.repeat(4_500_000));
    for (key, path, text) in [
        ("path", "proof.json", "limit of 1048576 bytes"),
        ("padding", "-", "limit of 1048576 bytes"),
        ("transactions", "proof.json", "invalid \"transactions\""),
    ] {
        workspace.write_file("proof.json", format!(r#"{{"finality":{{}},"{key}":{array}}}"#));
        let (code, stderr) =
            run_with_memory_limit(&workspace, &format!("verify --genesis genesis.json {path}"));
        assert!(code == Some(2) && stderr.contains(text), "{key}: {code:?}, {stderr}");
    }
    workspace.write_file(
        "cluster.json",
        json!({ "validators": vec![json!({ "api_url": "" }); 4001] }).to_string(),
    );
    for arguments in [
        "verify --genesis genesis.json /dev/zero",
        "verify --genesis /dev/zero proof.json",
        "verify --genesis genesis.json proof.json --payload-file /dev/zero --expires-at-ms 1",
        "status --cluster /dev/zero",
        "status --cluster cluster.json",
    ] {
        let (code, stderr) = run_with_memory_limit(&workspace, arguments);
        assert!(code == Some(2) && stderr.contains("limit"), "{arguments}: {code:?}, {stderr}");
    }
}

#[test]
fn watch_and_verify_handle_a_block_above_the_present_max_block_bytes() {
    let build = |expires_at_ms| Transaction { payload: vec![0; 65_524].into(), expires_at_ms };
    let chain = MockChain::new(TestChain::new(4, 1), [(1, (0..256).map(build).collect())]);
    let (workspace, _endpoints) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let line =
        workspace.run_command("watch --cluster . --transactions --count 1 --json").expect_code(0).stdout;
    assert!(line.len() > 32 << 20);
    workspace.write_file("proof.json", line);
    assert_eq!(run_with_memory_limit(&workspace, "verify --genesis genesis.json -").0, Some(0));
}

#[test]
fn verify_rejects_transactions_that_the_header_does_not_commit_to() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(1), [Behavior::Honest]);
    let mut line =
        workspace.run_command("watch --cluster . --transactions --count 1 --json").parse_lines().remove(0);
    workspace.verify_proof(&line, "").expect_code(0);
    line["transactions"][0] = json!(build_transaction(1, 9));
    workspace.verify_proof(&line, "").expect_error(1, "do not match the header");
    for pair in ["[],\"transactions\":null", "null,\"transactions\":[]"] {
        line.as_object_mut().unwrap().remove("transactions");
        workspace.write_file(
            "proof.json",
            line.to_string().replacen('{', &format!("{{\"transactions\":{pair},"), 1),
        );
        workspace.run_command("verify --genesis genesis.json -").expect_error(2, "duplicate field");
    }
}

#[test]
fn no_command_prints_the_password_of_a_url() {
    let behaviors = [Behavior::Honest, Behavior::Refusing(401, "denied")];
    let (workspace, endpoints) = Workspace::start_cluster(&build_chain(1), behaviors);
    let [honest, refusing] =
        endpoints.each_ref().map(|endpoint| endpoint.url.replace("//", "//user:hunter2@"));
    workspace.write_file("urls.json", json!({ "validators": [honest] }).to_string());
    workspace.write_file("hosts.json", json!({ "validators": ["user:hunter2 x@127.0.0.1"] }).to_string());
    let connection = format!("--genesis genesis.json --endpoint {refusing},{honest} --log-level trace");
    for (arguments, code) in [
        (format!("status --all {connection}"), 1),
        (format!("watch --count 1 --json {connection}"), 0),
        (format!("submit --text a --no-wait {connection}"), 0),
        (format!("outcome --text a --expires-at-ms 1 {connection}"), 0),
        (format!("status --endpoint {honest}/?a"), 2),
        ("status --endpoint http://user:hunter2@127.0.0.1:99999".into(), 2),
        ("status --endpoint http://user:hunter2,x@127.0.0.1:99999".into(), 2),
        (format!("status {honest}"), 2),
        (format!("status --log-level trace --endpoint {}", honest.replace("user", "andr%E9")), 0),
        (format!("watch --level {}", honest.replace("@", "\"@")), 2),
        (format!("watch --level {}", honest.replace("@", "\\@").replace("http://", "")), 2),
        ("status --cluster urls.json".into(), 2),
        ("status --cluster hosts.json".into(), 2),
        (format!("status --cluster {honest}"), 2),
        (format!("watch --genesis={honest} --endpoint {honest}"), 2),
    ] {
        let output = workspace.run_command(&arguments).expect_code(code);
        assert!(!(output.stdout + &output.stderr).contains("hunter2"), "{arguments}: {}", output.stderr);
    }
}

#[test]
fn no_command_prints_the_path_of_a_url() {
    let (workspace, [endpoint]) = Workspace::start_cluster(&build_chain(1), [Behavior::Honest]);
    let url = format!("{}/v3/hunter2{}", endpoint.url, "0".repeat(400));
    workspace.write_file("urls.json", json!({ "validators": [url] }).to_string());
    let connection = format!("--genesis genesis.json --endpoint {url} --log-level trace");
    for (arguments, code) in [
        (format!("status --all {connection}"), 1),
        (format!("watch --timeout-ms 300 {connection}"), 1),
        (format!("submit --text a --no-wait {connection}"), 1),
        (format!("status --endpoint {}?key=hunter2", endpoint.url), 2),
        (format!("status --endpoint {}/a@hunter2", endpoint.url), 2),
        (format!("status --endpoint {}/a,hunter2:x", endpoint.url), 2),
        (format!("status {url}"), 2),
        (format!("status {}", url.replace("http://", "")), 2),
        ("status --cluster urls.json".into(), 2),
        (format!("watch --genesis={url} --endpoint {url}"), 2),
    ] {
        let output = workspace.run_command(&arguments).expect_code(code);
        assert!(!(output.stdout + &output.stderr).contains("hunter2"), "{arguments}: {}", output.stderr);
    }
    let requests = endpoint.state.requests.lock();
    assert!(!requests.is_empty() && requests.iter().all(|(_, path, _)| path.starts_with("/v3/hunter2")));
}
