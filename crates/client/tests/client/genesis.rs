//! The check of a genesis against its chain id.

use serde_json::{Value, json};
use tiercert_client::{
    Client, Endpoints, Error, Genesis, GenesisCoverage, Hash, Level, Outcome, Transaction, Verifier,
    testing::{Behavior, MockEndpoint, build_chain, build_transaction},
};
use tiercert_crypto::testing::TestChain;
use tiercert_types::GenesisApplication;

use crate::{LONG_TIMEOUT, assert_invalid, get_options, start_endpoints, tamper_with};

/// Leaves each validator's index, region, address and vote key.
fn remove_validator_keys(genesis: &Genesis) -> Genesis {
    let mut genesis = genesis.clone();
    for validator in &mut genesis.validators {
        (validator.proof_of_possession, validator.transport_key, validator.share_keys) = Default::default();
    }
    genesis
}

async fn get_outcome(client: &Client, transaction: &Transaction, level: Level) -> Result<Outcome, Error> {
    client.get_outcome(&transaction.compute_id(), transaction.expires_at_ms, level).await
}

#[test]
fn chain_ids_match_the_vectors() {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../crypto/tests/genesis-vectors.json")).unwrap();
    let parse_genesis = |value: &Value| serde_json::from_value::<Genesis>(value.clone()).unwrap();
    let complete = parse_genesis(&vectors["complete"]);
    assert_eq!(complete.check_chain_id(), Ok(GenesisCoverage::Complete));
    assert_eq!(json!(complete.to_compact()), vectors["compact"]);
    for fields in vectors["extensions"].as_array().unwrap() {
        let mut genesis = vectors["compact"].clone();
        genesis.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        assert_eq!(parse_genesis(&genesis).check_chain_id(), Ok(GenesisCoverage::Compact), "{fields}");
    }
}

#[test]
fn an_edit_of_any_field_that_the_chain_id_covers_is_refused() {
    let complete = Genesis::clone(&TestChain::new(4, 1).genesis);
    let assert_refused = |mut genesis: Genesis, edit: fn(&mut Genesis)| {
        edit(&mut genesis);
        assert!(Verifier::new(&genesis).is_err());
        let error = Client::new(genesis, ["127.0.0.1:1"], get_options()).err().unwrap();
        assert!(error.to_string().contains("chain_id is not the digest"), "{error}");
    };
    let edits: [fn(&mut Genesis); 7] = [
        |genesis| genesis.genesis_time_ms += 600_000,
        |genesis| genesis.block_interval_ms += 500,
        |genesis| genesis.share_width += 1,
        |genesis| genesis.development = false,
        |genesis| genesis.group_key = genesis.validators[0].vote_key,
        |genesis| genesis.retain_blocks = Some(1000),
        |genesis| genesis.application = Some(GenesisApplication::default()),
    ];
    for edit in edits {
        assert_refused(complete.clone(), edit);
        assert_refused(complete.to_compact(), edit);
    }
    assert_refused(complete, |genesis| {
        genesis.validators[0].digest = Some(genesis.validators[0].compute_digest());
        genesis.validators[0].vote_key = genesis.group_key;
    });
}

#[tokio::test]
async fn an_unchecked_genesis_proves_an_inclusion_but_no_absence() {
    let (chain, payment) = (build_chain(20), build_transaction(10, 0));
    let endpoint = MockEndpoint::start(&chain, Behavior::ClaimingExpiry);
    let mut genesis = remove_validator_keys(&chain.keys.genesis);
    let client = Client::new(genesis.clone(), [&endpoint.url], get_options()).unwrap();
    assert!(matches!(get_outcome(&client, &payment, Level::Full).await, Ok(Outcome::Included { .. })));
    let result = get_outcome(&client, &build_transaction(30, 0), Level::Full).await;
    assert!(matches!(result, Err(Error::UncheckedGenesis)), "{result:?}");

    genesis.block_interval_ms *= 4;
    let client = Client::new(genesis, [&endpoint.url], get_options()).unwrap();
    for error in [
        get_outcome(&client, &payment, Level::Full).await.unwrap_err(),
        client.submit(&payment).await.unwrap_err(),
        client.submit_and_wait(&payment, Level::Full, LONG_TIMEOUT).await.unwrap_err(),
    ] {
        assert!(matches!(error, Error::UncheckedGenesis), "{error}");
    }
}

#[tokio::test]
async fn a_compact_genesis_proves_an_absence_only_with_the_group_key() {
    let (chain, absent) = (build_chain(20), build_transaction(10, 7));
    let endpoint = MockEndpoint::start(&chain, Behavior::Honest);
    let client = Client::new(chain.keys.genesis.to_compact(), [&endpoint.url], get_options()).unwrap();
    for level in Level::ALL {
        assert_eq!(
            get_outcome(&client, &absent, level).await.unwrap(),
            Outcome::NeverIncluded { height: 13 }
        );
    }
    endpoint.set_behavior(tamper_with(|_, value| value["full"] = Value::Null));
    assert_invalid(get_outcome(&client, &absent, Level::Preliminary).await, "level full is required");
}

#[tokio::test]
async fn a_downloaded_genesis_has_every_key_of_the_chain_id() {
    let chain = build_chain(1);
    let replace_genesis = |genesis: Genesis| tamper_with(move |_, value| *value = json!(genesis));
    let behaviors = [
        tamper_with(|_, value| value["validators"][0]["vote_key"] = value["group_key"].clone()),
        replace_genesis(chain.keys.genesis.to_compact()),
        replace_genesis(remove_validator_keys(&chain.keys.genesis)),
        replace_genesis(Genesis::clone(&TestChain::from_seed(4, 1, 1).genesis)),
        Behavior::Honest,
    ];
    let mocks = behaviors.map(|behavior| MockEndpoint::start(&chain, behavior));
    let endpoints = Endpoints::new(mocks.iter().map(|mock| &mock.url), get_options()).unwrap();
    let served = endpoints.get_genesis(&chain.keys.genesis.chain_id).await.unwrap();
    assert_eq!((&served.value, served.endpoint_index), (&*chain.keys.genesis, 4));
}

#[tokio::test]
async fn the_status_of_another_chain_is_skipped() {
    let behaviors = [tamper_with(|_, value| value["chain_id"] = json!(Hash::default())), Behavior::Honest];
    let (client, _endpoints) = start_endpoints(&build_chain(1), behaviors, get_options());
    assert_eq!(client.get_endpoints().get_status().await.unwrap().endpoint_index, 1);
}
