use std::{
    io::{self, BufRead, BufReader, Write},
    net::TcpListener,
    sync::Arc,
    thread,
};

use rustls::{ServerConfig, ServerConnection, StreamOwned, pki_types::PrivatePkcs8KeyDer};
use serde_json::{Value, json};
use tiercert_client::testing::{Behavior, MockEndpoint, build_chain, build_transaction};

use crate::{Workspace, format_payload_arguments};

fn forge_signature() -> Behavior {
    Behavior::Tampering(Arc::new(|_, value| {
        value["full"]["signature"] = value["preliminary"]["signature"].clone()
    }))
}

#[test]
fn submit_fails_over_and_prints_a_proof_that_verify_accepts() {
    let (workspace, endpoints) =
        Workspace::start_cluster(&build_chain(1), [Behavior::NoQuorum, Behavior::Honest]);
    let payload = format_payload_arguments(&json!(build_transaction(1, 2)));
    let command = format!(
        "submit --genesis genesis.json --endpoint {} --endpoint {}",
        endpoints[0].url, endpoints[1].url
    );
    let proof = &workspace.run_command(&format!("{command} {payload} --level saved --json")).parse_lines()[0];
    assert_eq!(proof["endpoint"], endpoints[1].url);
    workspace.verify_proof(proof, &format!("{payload} --level saved")).expect_code(0);
}

#[test]
fn submit_prints_the_id_and_expiry_even_if_it_fails() {
    let (workspace, _endpoints) =
        Workspace::start_cluster(&build_chain(1), [Behavior::Refusing(400, "invalid_request")]);
    let output = workspace.run_command("submit --cluster . --text late --expires-at-ms 7");
    assert_eq!(
        output.stdout,
        format!("id {}\nexpires_at_ms 7\n", tiercert_types::compute_transaction_id(b"late", 7))
    );
    output.expect_error(1, "invalid_request");
}

#[test]
fn submit_proves_the_outcome_of_a_payment_that_the_endpoint_calls_expired() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(8), [Behavior::ClaimingExpiry]);
    let [included, absent] =
        [0, 9].map(|index| format_payload_arguments(&json!(build_transaction(2, index))));
    let proof = &workspace.run_command(&format!("submit --cluster . {included} --json")).parse_lines()[0];
    workspace.verify_proof(proof, &included).expect_code(0);
    workspace.run_command(&format!("submit --cluster . {included} --no-wait")).expect_code(0);
    workspace.run_command(&format!("submit --cluster . {absent}")).expect_error(1, "never_included");
    let pending = format_payload_arguments(&json!(build_transaction(8, 9)));
    workspace
        .run_command(&format!("submit --cluster . {pending} --no-wait"))
        .expect_error(1, "claim, unverified");
}

#[test]
fn status_shows_the_health_of_a_validator() {
    let health = json!({
        "state": "syncing", "chain_id": "ab".repeat(32), "not_ready_reason": "wrong_clock",
        "down_validators": Vec::from_iter(1..=25), "quorum_margin": -2, "clock_error_ms": 7000,
    });
    let expected = health.as_object().unwrap().clone();
    let tamper = move |_: &str, value: &mut Value| {
        value.as_object_mut().unwrap().extend(health.as_object().unwrap().clone());
    };
    let (workspace, _endpoints) =
        Workspace::start_cluster(&build_chain(1), [Behavior::Tampering(Arc::new(tamper))]);
    let status = &workspace.run_command("status --cluster . --json").parse_lines()[0];
    assert!(expected.iter().all(|(key, value)| status[key] == *value), "{status}");
    let line = workspace.run_command("status --cluster .").expect_code(0).stdout;
    for text in [
        &format!("chain_id {}", "ab".repeat(32)),
        "quorum_margin -2",
        "down_validators 1,2,",
        "20 and 5 more",
        "clock_error_ms +7000",
        "not_ready_reason wrong_clock",
    ] {
        assert!(line.contains(text), "expected {text:?} in: {line}");
    }
}

#[test]
fn wrong_usage_has_exit_status_2_and_sends_nothing() {
    let (workspace, [endpoint]) = Workspace::start_cluster(&build_chain(1), [Behavior::Honest]);
    workspace.write_file("large", [0; 65_537]);
    for (arguments, text) in [
        ("submit --cluster .", "--payload"),
        ("submit --cluster . --payload hello!", "--text"),
        ("submit --cluster . --payload 00 --text a", "cannot be used with"),
        ("submit --cluster . --payload-file large", "65536"),
        ("submit --cluster . --text a --expires-in-ms 120001", "120000"),
        ("outcome --cluster . --expires-at-ms 1", "--id"),
        (&format!("watch --endpoint {}", endpoint.url), "--genesis"),
        ("watch --genesis genesis.json", "--endpoint"),
        ("watch --cluster . --level final", "preliminary, full or saved"),
        ("status --endpoint ftp://127.0.0.1", "http or https"),
        ("status --cluster missing.json", "missing.json"),
    ] {
        workspace.run_command(arguments).expect_error(2, text);
    }
    assert!(endpoint.state.requests.lock().is_empty());
}

#[test]
fn watch_prints_each_block_at_each_level_in_order() {
    let (workspace, _endpoints) =
        Workspace::start_cluster(&build_chain(6), [forge_signature(), Behavior::Honest]);
    let lines = workspace
        .run_command("watch --cluster . --all-levels --from-height 2 --count 3 --json")
        .parse_lines();
    assert_eq!(lines.len(), 9);
    let [preliminary, full, saved] = ["preliminary", "full", "saved"].map(|level| {
        [2, 3, 4].map(|height| {
            lines
                .iter()
                .position(|line| line["level"] == level && line["header"]["height"] == height)
                .unwrap()
        })
    });
    assert!([preliminary, full, saved].iter().all(|indices| indices.is_sorted()));
    assert!((0..3).all(|index| preliminary[index] < full[index] && full[index] < saved[index]));
    workspace.verify_proof(&lines[8], "--level saved").expect_code(0);
}

#[test]
fn watch_prints_only_transactions_that_match_the_header() {
    let tampering = Behavior::Tampering(Arc::new(|path, value| {
        if path.starts_with("/v1/blocks") {
            value["transactions"][0]["payload"] = "00".into();
        }
    }));
    let (workspace, endpoints) = Workspace::start_cluster(&build_chain(2), [tampering, Behavior::Honest]);
    let lines =
        workspace.run_command("watch --cluster cluster.json --transactions --count 1 --json").parse_lines();
    assert_eq!(lines[0]["transactions"], json!([0, 1, 2].map(|index| build_transaction(2, index))));
    let command = format!("watch --genesis genesis.json --endpoint {} --transactions", endpoints[0].url);
    let output = workspace.run_command(&command);
    assert_eq!(output.stdout, "");
    output.expect_error(1, "do not match its header");
}

#[test]
fn watch_fails_if_nothing_verifies_or_its_timeout_passes() {
    let (workspace, [endpoint]) = Workspace::start_cluster(&build_chain(1), [forge_signature()]);
    workspace.run_command("watch --cluster .").expect_error(1, "nothing verifies against the genesis");
    endpoint.set_behavior(Behavior::NoQuorum);
    workspace
        .run_command("watch --cluster . --timeout-ms 300")
        .expect_error(1, "no verified block within 300 ms");
}

#[test]
fn outcome_gives_each_of_its_three_answers() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(8), [Behavior::HidingProofs]);
    for (slot, index, expected) in [(2, 0, "included"), (2, 9, "never_included"), (7, 9, "pending")] {
        let transaction = build_transaction(slot, index);
        let payload = format_payload_arguments(&json!(transaction));
        let outcome =
            &workspace.run_command(&format!("outcome --cluster . {payload} --json")).parse_lines()[0];
        assert_eq!(outcome["outcome"], expected);
        assert_eq!(workspace.verify_proof(outcome, &payload).code == 0, expected == "included");
        let id = format!("--id {} --expires-at-ms {}", transaction.compute_id(), transaction.expires_at_ms);
        assert!(
            workspace
                .run_command(&format!("outcome --cluster . {id}"))
                .expect_code(0)
                .stdout
                .starts_with(expected)
        );
    }
}

#[test]
fn status_fails_over_or_lists_every_endpoint() {
    let behaviors = [Behavior::Refusing(429, "overloaded"), Behavior::Honest];
    let (workspace, endpoints) = Workspace::start_cluster(&build_chain(2), behaviors);
    let status = &workspace.run_command("status --cluster . --json").parse_lines()[0];
    assert_eq!([&status["endpoint"], &status["saved_height"]], [&json!(endpoints[1].url), &json!(2)]);
    let output = workspace.run_command("status --cluster . --all");
    assert!(
        output.stdout.contains("overloaded") && output.stdout.contains("ready, voting"),
        "{}",
        output.stdout
    );
    output.expect_error(1, "1 of 2 endpoints failed");
}

#[test]
fn proxy_variables_do_not_capture_loopback_traffic() {
    let chain = build_chain(1);
    let (workspace, _endpoints) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let proxy = MockEndpoint::start(&chain, Behavior::Refusing(502, "proxy"));
    let url = proxy.url.as_str();
    let variables =
        [("HTTP_PROXY", url), ("http_proxy", url), ("ALL_PROXY", url), ("NO_PROXY", ""), ("no_proxy", "")];
    workspace.run_with_environment("status --cluster .", &variables).expect_code(0);
    assert!(proxy.state.requests.lock().is_empty());
}

#[test]
fn https_needs_a_trusted_certificate() {
    let chain = build_chain(1);
    let workspace = Workspace::new(&json!(chain.keys.genesis));
    let [server, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    workspace.write_file("server.pem", server.cert.pem());
    workspace.write_file("other.pem", other.cert.pem());
    let key = PrivatePkcs8KeyDer::from(server.signing_key.serialize_der()).into();
    #[allow(deprecated, reason = "it selects ring, the only provider in this build")]
    let builder = ServerConfig::builder().with_no_client_auth();
    let config = Arc::new(builder.with_single_cert(vec![server.cert.der().clone()], key).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!("status --endpoint https://{}", listener.local_addr().unwrap());
    let serve_request = move || -> io::Result<()> {
        let mut stream =
            StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), listener.accept()?.0);
        BufReader::new(&mut stream)
            .lines()
            .find(|line| line.as_ref().is_ok_and(String::is_empty) || line.is_err())
            .transpose()?;
        stream.write_all(b"HTTP/1.1 418 \r\ncontent-length: 0\r\n\r\n")
    };
    let server_thread = thread::spawn(move || [serve_request().is_ok(), serve_request().is_ok()]);
    workspace
        .run_with_environment(&command, &[("SSL_CERT_FILE", "other.pem")])
        .expect_error(1, "certificate");
    workspace.run_with_environment(&command, &[("SSL_CERT_FILE", "server.pem")]).expect_error(1, "http_418");
    assert_eq!(server_thread.join().unwrap(), [false, true]);
}

#[test]
fn a_closed_pipe_does_not_hide_a_failed_endpoint() {
    for (behavior, code) in [(Behavior::Refusing(429, "overloaded"), 1), (Behavior::Honest, 0)] {
        let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(1), [Behavior::Honest, behavior]);
        for arguments in ["status --cluster . --all", "status --cluster . --all --json"] {
            let (_, writer) = std::io::pipe().unwrap();
            let output = workspace.build_command(arguments).stdout(writer).output().unwrap();
            assert_eq!(output.status.code(), Some(code), "{output:?}");
        }
    }
}

#[test]
fn submit_names_a_local_clock_that_is_behind_the_chain() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(1), [Behavior::ClaimingExpiry]);
    workspace.run_command("submit --cluster . --text a").expect_error(1, "The local clock is at least");
    workspace.run_command("submit --cluster . --text a --expires-at-ms 1").expect_error(1, "safe to submit");
}
