use std::{
    io::{BufRead, BufReader, Lines},
    process::{Child, ChildStdout, Stdio},
    time::Duration,
};

use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tiercert_client::{Client, Level, Options, create_transaction};

use crate::Workspace;

/// A command that prints lines of JSON. Dropping it kills the process, and a devnet's validators die with it.
struct Process(Child, Lines<BufReader<ChildStdout>>);

impl Process {
    fn spawn(workspace: &Workspace, arguments: &str) -> Self {
        let mut child = workspace.build_command(arguments).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    fn read_json(&mut self) -> Value {
        serde_json::from_str(&self.1.next().expect("the process has exited").unwrap()).unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[tokio::test]
async fn the_commands_work_on_a_devnet_and_survive_the_death_of_their_endpoint() {
    let workspace = Workspace::new(&json!(null));
    let mut devnet = Process::spawn(&workspace, "devnet --validators 4 --dir devnet --json --log-level warn");
    let validator = &devnet.read_json()["validators"][0];
    let mut watch =
        Process::spawn(&workspace, "watch --cluster devnet --from-height 1 --timeout-ms 60000 --json");
    assert_eq!(watch.read_json()["endpoint"], validator["api_url"]);

    let genesis = tiercert_config::read_genesis(&workspace.0.path().join("devnet/genesis.json")).unwrap();
    workspace.write_file("genesis.json", json!(genesis).to_string());
    let options = Options { http2_prior_knowledge: true, ..Options::default() };
    let client = Client::new(genesis, validator["api_url"].as_str(), options).unwrap();
    let timeout = Duration::from_secs(60);
    let transactions: Vec<_> = (0..200).map(|index| create_transaction(index.to_string(), timeout)).collect();
    let submissions =
        transactions.iter().map(|transaction| client.submit_and_wait(transaction, Level::Full, timeout));
    let proofs = try_join_all(submissions).await.unwrap();

    let other_genesis = tiercert_crypto::testing::TestChain::new(4, 1).genesis;
    workspace.write_file("other.json", json!(other_genesis).to_string());
    let misdirected = create_transaction("misdirected", timeout);
    let output = workspace.run_command(&format!(
        "submit --genesis other.json --endpoint {} --text misdirected --expires-at-ms {}",
        client.get_endpoints().get_url(0),
        misdirected.expires_at_ms
    ));
    for chain_id in [other_genesis.chain_id, client.get_genesis().chain_id] {
        assert!(output.stderr.contains(&chain_id.to_string()), "{}", output.stderr);
    }
    output.expect_error(1, "wrong_chain");

    kill_process(Pid::from_raw(validator["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    let command = "submit --cluster devnet --text payment --level saved --timeout-ms 60000 --json";
    let proof = &workspace.run_command(command).parse_lines()[0];
    let transaction = format!("--text payment --expires-at-ms {}", proof["expires_at_ms"]);
    workspace.verify_proof(proof, &format!("{transaction} --level saved")).expect_code(0);
    let last_height = proof["finality"]["header"]["height"].as_u64().unwrap();
    for height in 2..=last_height {
        assert_eq!(watch.read_json()["header"]["height"], height);
    }

    let get_outcome = |arguments: String| {
        workspace.run_command(&format!("outcome --cluster devnet --json {arguments}")).parse_lines().remove(0)
    };
    let outcome = get_outcome(format!("--text 0 --expires-at-ms {}", transactions[0].expires_at_ms));
    assert_eq!(outcome["finality"]["block_hash"], json!(proofs[0].value.finality.block_hash));
    let arguments = format!("--text misdirected --expires-at-ms {}", misdirected.expires_at_ms);
    assert_eq!(get_outcome(arguments)["outcome"], "pending");
    let past_ms = client.get_genesis().get_slot_time_ms(proofs[0].value.finality.header.slot);
    assert_eq!(get_outcome(format!("--text 0 --expires-at-ms {past_ms}"))["outcome"], "never_included");
    assert_eq!(
        get_outcome(format!("--text 0 --expires-at-ms {}", past_ms + 3_600_000))["outcome"],
        "pending"
    );
}
