//! The client against endpoints that fail and lie.

mod batches;
mod cache;
mod contract_fixture;
mod downloads;
mod epoch_vectors;
mod epochs;
mod follow;
mod genesis;
mod hedging;
mod identity;
mod liveness;
mod lookups;
mod outcome;
mod overload;
mod proof_vectors;
mod pruning;
mod requests;
mod results;
mod settings;

use std::{env, fs, path::Path, sync::Arc, time::Duration};

use serde_json::Value;
use tiercert_client::{
    Client, Error, Failure, Options,
    testing::{Behavior, MockChain, MockEndpoint},
};

/// A timeout that no test reaches, however loaded the machine is.
const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

/// Each test shortens only the timeout that it exercises.
fn get_options() -> Options {
    Options {
        request_timeout: LONG_TIMEOUT,
        hedge_delay: LONG_TIMEOUT,
        probe_delay: LONG_TIMEOUT,
        heartbeat_timeout: LONG_TIMEOUT,
        max_stream_lag: LONG_TIMEOUT,
        http2_prior_knowledge: false,
        local_address: None,
    }
}

fn start_endpoints<const N: usize>(
    chain: &Arc<MockChain>,
    behaviors: [Behavior; N],
    options: Options,
) -> (Client, [MockEndpoint; N]) {
    let endpoints = behaviors.map(|behavior| MockEndpoint::start(chain, behavior));
    let urls = endpoints.iter().map(|endpoint| &endpoint.url);
    (Client::new(chain.keys.genesis.clone(), urls, options).unwrap(), endpoints)
}

fn tamper_with(tamper: impl Fn(&str, &mut Value) + Send + Sync + 'static) -> Behavior {
    Behavior::Tampering(Arc::new(tamper))
}

#[track_caller]
fn assert_invalid<T: std::fmt::Debug>(result: Result<T, Error>, expected_text: &str) {
    let Err(Error::Endpoints(errors)) = result else { panic!("expected a failure, got {result:?}") };
    assert!(
        matches!(&errors[0].failure, Failure::Invalid(text) if text.contains(expected_text)),
        "{errors:?}"
    );
}

/// Compares the file at `path`, relative to the crate, with `expected`. `UPDATE_FIXTURES=1` first rewrites it.
fn assert_fixture(path: &str, expected: &Value) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(path);
    if env::var_os("UPDATE_FIXTURES").is_some_and(|value| value == "1") {
        fs::write(&path, format!("{expected:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap(), *expected);
}
