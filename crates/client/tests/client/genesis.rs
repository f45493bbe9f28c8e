//! The check of a genesis against its chain id.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use serde_json::{Value, json};
use tiercert_client::{
    Client, Endpoints, Epoch, Error, Finality, Genesis, GenesisCoverage, Hash, Level, Outcome, Transaction,
    Verifier, VerifyError,
    testing::{
        Behavior, MockEndpoint, build_chain, build_long_epoch_chain, build_transaction, forge_handover,
    },
};
use tiercert_crypto::testing::TestChain;
use tiercert_types::{GenesisApplication, Statement};

use crate::{assert_invalid, get_options, start_endpoints, tamper_with};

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

#[test]
fn a_genesis_that_cannot_be_checked_is_refused() {
    let complete = Genesis::clone(&TestChain::new(4, 1).genesis);
    let mut mixed = complete.to_compact();
    mixed.validators[3].digest = None;
    for genesis in [remove_validator_keys(&complete), mixed] {
        assert!(Verifier::new(&genesis).is_err());
        let error = Client::new(genesis, ["127.0.0.1:1"], get_options()).err().unwrap();
        assert!(error.to_string().contains("chain_id cannot be checked"), "{error}");
    }
}

#[test]
fn a_max_delay_outside_its_range_is_refused() {
    let mut genesis = Genesis::clone(&TestChain::new(4, 1).genesis);
    genesis.parameters.max_delay_ms = 10_001;
    let error = Client::new(genesis, ["127.0.0.1:1"], get_options()).err().unwrap();
    assert!(error.to_string().contains("max_delay_ms"), "{error}");
}

fn count_genesis_requests(endpoint: &MockEndpoint) -> usize {
    endpoint.state.requests.lock().iter().filter(|(_, path, _)| path == "/v1/genesis").count()
}

#[tokio::test]
async fn a_compact_genesis_proves_every_level_and_is_completed_once_for_those_of_vote_keys() {
    let (chain, absent) = (build_chain(20), build_transaction(10, 7));
    for level in Level::ALL {
        let endpoint = MockEndpoint::start(&chain, Behavior::Honest);
        let client = Client::new(chain.keys.genesis.to_compact(), [&endpoint.url], get_options()).unwrap();
        for result in join_all((1..=5).map(|height| client.get_finality(height, level))).await {
            let finality = result.unwrap().value;
            assert_eq!(finality, chain.get_finality(finality.header.height, level));
        }
        assert_eq!(
            get_outcome(&client, &absent, level).await.unwrap(),
            Outcome::NeverIncluded { height: 13 }
        );
        assert_eq!(count_genesis_requests(&endpoint), usize::from(level != Level::Full), "{level}");
    }
}

/// The liar has the true digests and full certificates, and signs the other levels with its own vote keys.
#[tokio::test]
async fn forged_vote_keys_in_a_compact_genesis_prove_nothing() {
    let (chain, mut liar) = (build_chain(3), TestChain::from_seed(4, 1, 1));
    let mut genesis = chain.keys.genesis.to_compact();
    for (validator, forged) in genesis.validators.iter_mut().zip(&liar.genesis.validators) {
        validator.vote_key = forged.vote_key;
    }
    Arc::make_mut(&mut liar.genesis).chain_id = genesis.chain_id;
    let mut forgery = chain.get_finality(1, Level::Saved);
    let commit = Statement::Commit { height: forgery.header.get_height(), block_hash: forgery.block_hash };
    forgery.preliminary = liar.sign_aggregate(&commit, 0..3_u32);
    forgery.saved = Some(liar.certify_saved(forgery.header.get_height()));
    let preliminary = Finality { full: None, saved: None, ..forgery.clone() };

    let verifier = Verifier::new(&genesis).unwrap();
    for (finality, level) in [(&preliminary, Level::Preliminary), (&forgery, Level::Saved)] {
        assert_eq!(verifier.verify_finality(finality, level), Err(VerifyError::UncheckedVoteKeys(level)));
    }
    assert!(verifier.verify_saved(forgery.saved.as_ref().unwrap()).is_err());
    assert_eq!(verifier.verify_finality(&forgery, Level::Preliminary), Ok(Level::Full));

    let serve = |finality: Finality| {
        tamper_with(move |path, value| {
            if path != "/v1/genesis" {
                *value = json!(finality);
            }
        })
    };
    let endpoint = MockEndpoint::start(&chain, serve(preliminary));
    let client = Client::new(genesis.clone(), [&endpoint.url], get_options()).unwrap();
    assert_invalid(client.get_finality(1, Level::Preliminary).await, "vote keys of the compact genesis");
    assert_eq!(client.get_clock_lag(), Duration::ZERO);
    endpoint.set_behavior(serve(forgery));
    assert_invalid(client.get_finality(1, Level::Saved).await, "vote keys of the compact genesis");
    assert_eq!(client.get_finality(1, Level::Full).await.unwrap().value.saved, None);
    endpoint.set_behavior(tamper_with(move |path, value| {
        if path == "/v1/genesis" {
            *value = json!(genesis);
        }
    }));
    assert_invalid(client.get_finality(1, Level::Saved).await, "lacks keys");
}

/// The dealer has the group secret, and puts its own vote keys into the compact genesis.
#[tokio::test]
async fn a_dealer_forges_nothing_through_a_compact_genesis_if_every_handover_is_required() {
    let chain = build_long_epoch_chain(2, &[]);
    let (forgery, genuine) = (forge_handover(&chain, 1), chain.keys.genesis.to_compact());
    let mut forged = genuine.clone();
    for (validator, vote_key) in forged.validators.iter_mut().zip(&forgery.vote_keys) {
        validator.vote_key = *vote_key;
    }
    assert_eq!(Verifier::new(&forged).unwrap().add_epoch(&forgery), Ok(()));

    let endpoint = MockEndpoint::start(&chain, Behavior::Honest);
    let create_client = |genesis: &Genesis| {
        let client = Client::new(genesis.clone(), [&endpoint.url], get_options()).unwrap();
        client.get_verifier().require_every_handover();
        client
    };
    let (client, error) = (create_client(&forged), VerifyError::UncheckedVoteKeys(Level::Full));
    assert_eq!(client.get_verifier().verify_finality(&forgery.finality, Level::Full), Err(error.clone()));
    assert_eq!(client.get_verifier().add_epoch(&forgery), Err(error));
    assert_invalid(client.get_latest_finality(Level::Full).await, "vote keys of the compact genesis");
    assert_invalid(client.load_epochs(Epoch(1)).await, "vote keys of the compact genesis");
    create_client(&genuine).get_latest_finality(Level::Full).await.unwrap();
    create_client(&genuine).load_epochs(Epoch(2)).await.unwrap();
}

#[tokio::test]
async fn a_downloaded_genesis_has_the_default_parameters() {
    let behavior = tamper_with(|_, value| value["parameters"]["max_delay_ms"] = json!(10_000));
    let (client, _endpoints) = start_endpoints(&build_chain(1), [behavior], get_options());
    let served = client.get_endpoints().get_genesis(&client.get_genesis().chain_id).await.unwrap();
    assert_eq!(served.value.parameters, Default::default());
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
