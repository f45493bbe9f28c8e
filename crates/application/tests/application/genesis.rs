//! The application's genesis file.

use tiercert_application::{
    Application, ApplicationGenesis,
    abci::Request,
    testing::{MemoryChain, create_options},
};

use crate::mock::start_node_with;

const GENESIS: &str = r#"{
  "genesis_time": "2026-01-01T00:00:00Z",
  "chain_id": "test-chain",
  "initial_height": "0",
  "consensus_params": {
    "block": {"max_bytes": "22020096", "max_gas": "-1"},
    "evidence": {"max_age_num_blocks": "100000", "max_age_duration": "172800000000000", "max_bytes": "1048576"},
    "validator": {"pub_key_types": ["ed25519"]},
    "version": {"app": "0"},
    "abci": {"vote_extensions_enable_height": "0"}
  },
  "validators": [{
    "pub_key": {"type": "tendermint/PubKeyEd25519", "value": "AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE="},
    "power": "10",
    "name": ""
  }],
  "app_hash": "",
  "app_state": {
    "z": 123456789012345678901234567890,
    "a": [" \" \\", " "]
  }
}"#;

fn compute_hash(text: &str) -> String {
    ApplicationGenesis::parse(text).unwrap().compute_hash().to_string()
}

#[test]
fn init_chain_has_the_exact_state_however_the_file_is_saved() {
    let windows_text = format!("\u{feff}{}", GENESIS.replace('\n', "\r\n\t"));
    let (_node, mock) = start_node_with(&windows_text, |_, _| {});
    let Request::InitChain(request) = mock.process.lock().requests[1].clone() else { panic!("no InitChain") };
    assert_eq!(request.app_state_bytes, r#"{"z":123456789012345678901234567890,"a":[" \" \\"," "]}"#);
    assert_eq!(
        (&*request.chain_id, request.initial_height, request.validators[0].power),
        ("test-chain", 1, 10)
    );
    assert_eq!(compute_hash(&windows_text), compute_hash(GENESIS));
}

#[test]
fn hash_is_stable_and_covers_what_the_application_gets() {
    assert_eq!(compute_hash(GENESIS), "3ebfa436d1c449bec53c49783664b86951f90d37a23894e1d7b944cc94db0abf");
    for (old, new) in
        [("test-chain", "other"), ("890,", "891,"), ("\"10\"", "11"), ("\"-1\"", "5"), ("\" \"]", "\"\"]")]
    {
        assert_ne!(compute_hash(&GENESIS.replace(old, new)), compute_hash(GENESIS), "{old}");
    }
    // The parameters are CometBFT's defaults.
    assert_eq!(compute_hash(&GENESIS.replace("consensus_params", "comment")), compute_hash(GENESIS));
}

#[test]
fn invalid_file_is_refused_with_its_cause() {
    for (old, new, expected_text) in [
        (r#"enable_height": "0""#, r#"enable_height": "1""#, "vote extensions are not supported"),
        ("test-chain", "", "chain_id is \"\""),
        (r#""initial_height": "0""#, r#""initial_height": -1"#, "initial_height is -1"),
        ("\"-1\"", "\"-2\"", "block.max_gas is -2"),
        ("\"-1\"", "\"1e3\"", "\"1e3\" is not a 64-bit integer at line 6"),
        ("max_gas", "maxgas", "unknown field `maxgas`"),
        ("AQE=", "", "a validator's pub_key"),
        ("\"10\"", "0", "power is 0"),
        ("consensus_params", "consensus", "top-level key `consensus_params`"),
    ] {
        let message = ApplicationGenesis::parse(&GENESIS.replace(old, new)).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn file_of_another_chain_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = create_options(directory.path(), GENESIS);
    options.genesis = ApplicationGenesis::parse(r#"{"chain_id": "other"}"#).unwrap();
    let error = Application::start(options, std::sync::Arc::new(MemoryChain::default()), Default::default())
        .err()
        .unwrap();
    assert!(error.to_string().contains(&format!("application.genesis_hash is {}", compute_hash(GENESIS))));
}

#[test]
fn application_at_the_height_before_the_first_block_continues_without_init_chain() {
    let (node, mock) =
        crate::mock::start_node_with(r#"{"chain_id": "test", "initial_height": "1000"}"#, |_, mock| {
            mock.process.lock().committed.height = 999
        });
    crate::mock::store_block(&node, &["0"]);
    assert_eq!(node.wait_until_executed().app_height, 1000);
    assert_eq!(mock.take_calls(), ["Info", "FinalizeBlock 1000", "Commit"]);
}
