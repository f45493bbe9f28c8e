//! The client downloads the epochs that it meets.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tiercert_client::{
    Epoch, Error, FollowEvent, Level, Options, Outcome, Start, Verifier, VerifyError,
    testing::{
        Behavior, MockEndpoint, build_epoch_chain, build_epoch_chain_at, build_long_epoch_chain,
        build_transaction, forge_handover,
    },
};
use tokio::time::{sleep, timeout};

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, assert_invalid, get_options, start_endpoints, tamper_with};

fn count_epoch_requests(endpoint: &MockEndpoint) -> usize {
    endpoint.state.requests.lock().iter().filter(|(_, path, _)| path.starts_with("/v1/epochs/")).count()
}

#[tokio::test]
async fn a_stream_continues_through_every_handover_without_a_failover() {
    let chain = build_epoch_chain();
    for level in Level::ALL {
        let (client, _endpoints) = start_endpoints(&chain, [Behavior::Honest], get_options());
        let mut follower = client.follow(level, Start::Height(1));
        for height in 1..=12 {
            let event = follower.next_event().await.unwrap();
            assert!(
                matches!(&event, FollowEvent::Finality(served) if served.value == chain.get_finality(height, level)),
                "{event:?}"
            );
        }
    }
}

#[tokio::test]
async fn concurrent_submissions_download_each_epoch_once() {
    let (client, [endpoint]) = start_endpoints(&build_epoch_chain(), [Behavior::Honest], get_options());
    let payment = build_transaction(11, 0);
    for result in
        join_all((0..20).map(|_| client.submit_and_wait(&payment, Level::Saved, LONG_TIMEOUT))).await
    {
        assert_eq!(result.unwrap().value.finality.header.epoch, 3);
    }
    assert_eq!(count_epoch_requests(&endpoint), 3);
}

#[tokio::test]
async fn an_outcome_search_crosses_handovers() {
    let (client, _endpoints) = start_endpoints(&build_epoch_chain(), [Behavior::HidingProofs], get_options());
    let [payment, absent] = [build_transaction(3, 0), build_transaction(8, 1)];
    let outcome = client.get_outcome(&absent.compute_id(), absent.expires_at_ms, Level::Saved).await;
    assert_eq!(outcome.unwrap(), Outcome::NeverIncluded { height: 11 });
    let outcome = client.get_outcome(&payment.compute_id(), payment.expires_at_ms, Level::Saved).await;
    assert!(matches!(outcome, Ok(Outcome::Included { .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_forged_or_repeated_handover_is_an_invalid_response() {
    let chain = build_epoch_chain();
    let mut forged = chain.epochs[0].proof.clone();
    forged.vote_keys.swap(0, 1);
    for (proof, expected) in
        [(forged, "does not commit"), (chain.epochs[0].proof.clone(), "expected epoch 2")]
    {
        let behavior = tamper_with(move |path, value| {
            if path.starts_with("/v1/epochs/") {
                *value = json!(proof);
            }
        });
        let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
        assert_invalid(client.get_latest_finality(Level::Full).await, expected);
    }
}

#[tokio::test]
async fn an_endpoint_that_withholds_an_epoch_delays_no_other() {
    let options = Options { hedge_delay: SHORT_TIMEOUT, ..get_options() };
    let behaviors = [Behavior::DelayingEpochs(LONG_TIMEOUT), Behavior::Honest];
    let (client, _endpoints) = start_endpoints(&build_epoch_chain(), behaviors, options);
    let served = timeout(LONG_TIMEOUT / 2, client.get_latest_finality(Level::Full)).await.unwrap().unwrap();
    assert_eq!(served.endpoint_index, 1);
}

#[tokio::test]
async fn a_follower_that_is_not_polled_blocks_no_download() {
    let behaviors = [Behavior::DelayingEpochs(SHORT_TIMEOUT)];
    let (client, [endpoint]) = start_endpoints(&build_epoch_chain(), behaviors, get_options());
    let mut follower = client.follow(Level::Full, Start::Height(10));
    let wait_for_download = async {
        while count_epoch_requests(&endpoint) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        event = follower.next_event() => panic!("{event:?}"),
        () = wait_for_download => {}
    }
    timeout(LONG_TIMEOUT / 2, client.load_epochs(Epoch(3))).await.unwrap().unwrap();
    assert_eq!(follower.next_finality().await.unwrap().value.header.height, 10);
}

#[tokio::test]
async fn a_stale_endpoint_does_not_win_while_the_handovers_of_a_current_one_arrive() {
    let options = Options { hedge_delay: SHORT_TIMEOUT, ..get_options() };
    let behaviors = [Behavior::NoQuorum, Behavior::DelayingEpochs(5 * SHORT_TIMEOUT)];
    let (client, [stale, _current]) = start_endpoints(&build_epoch_chain_at(0), behaviors, options);
    stale.set_tip_height(2);
    let outcome = client.get_outcome(&Default::default(), 5200, Level::Full).await;
    assert_eq!(outcome.unwrap(), Outcome::NeverIncluded { height: 11 });
}

#[tokio::test]
async fn a_first_proof_skips_the_handovers_that_keep_the_group_key() {
    for (new_key_epochs, max_request_count) in [(&[][..], 9), (&[1], 9), (&[200], 9), (&[3, 77, 78, 199], 80)]
    {
        let chain = build_long_epoch_chain(200, new_key_epochs);
        let (client, [endpoint]) = start_endpoints(&chain, [Behavior::Honest], get_options());
        let proof =
            client.submit_and_wait(&build_transaction(201, 0), Level::Saved, LONG_TIMEOUT).await.unwrap();
        assert!(count_epoch_requests(&endpoint) <= max_request_count, "{new_key_epochs:?}");
        let old = client.get_finality(101, Level::Preliminary).await.unwrap().value;

        let offline = Verifier::new(&chain.keys.genesis).unwrap();
        for proof in client.get_verifier().get_epoch_proofs(Epoch::MAX) {
            offline.add_epoch(&proof).unwrap();
        }
        assert_eq!(offline.verify_transaction(&proof.value, Level::Saved), Ok(Level::Saved));
        assert_eq!(offline.verify_finality(&old, Level::Preliminary), Ok(Level::Preliminary));
    }
}

#[tokio::test]
async fn every_handover_is_downloaded_once_if_each_is_required() {
    let new_key_epochs = Vec::from_iter(1..=100);
    for (new_key_epochs, requires_every_handover) in [(&new_key_epochs[..], false), (&[], true)] {
        let (client, [endpoint]) =
            start_endpoints(&build_long_epoch_chain(100, new_key_epochs), [Behavior::Honest], get_options());
        if requires_every_handover {
            client.get_verifier().require_every_handover();
        }
        client.get_latest_finality(Level::Full).await.unwrap();
        assert_eq!((count_epoch_requests(&endpoint), client.get_verifier().get_handover_count()), (100, 100));
    }
}

#[tokio::test]
async fn load_epochs_installs_the_skipped_epochs() {
    let (client, _endpoints) =
        start_endpoints(&build_long_epoch_chain(30, &[]), [Behavior::Honest], get_options());
    client.get_finality(17, Level::Full).await.unwrap();
    client.load_epochs(Epoch(30)).await.unwrap();
    assert_eq!(client.get_verifier().get_handover_count(), 30);
}

#[tokio::test]
async fn a_distant_handover_under_another_group_key_is_an_invalid_response() {
    let (chain, forged) = (build_long_epoch_chain(100, &[]), build_long_epoch_chain(100, &[50]));
    let forged_proofs = Vec::from_iter(forged.epochs.iter().map(|epoch| json!(epoch.proof)));
    let behavior = tamper_with(move |path, value| {
        if let Some(epoch @ 51..) =
            path.strip_prefix("/v1/epochs/").and_then(|text| text.parse::<usize>().ok())
        {
            *value = forged_proofs[epoch - 1].clone();
        }
    });
    let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
    assert_invalid(client.get_latest_finality(Level::Full).await, "epoch 51");
    assert_eq!(client.get_verifier().get_latest_epoch(), Epoch(50));
}

#[test]
fn a_skip_requires_the_commitment_the_present_group_key_and_a_height_of_its_range() {
    let (chain, stale) = (build_long_epoch_chain(30, &[20]), build_long_epoch_chain(30, &[]));
    let verifier = Verifier::new(&chain.keys.genesis).unwrap();
    chain.epochs[..8].iter().for_each(|epoch| verifier.add_epoch(&epoch.proof).unwrap());
    let mut forged = chain.epochs[19].proof.clone();
    forged.vote_keys.swap(0, 1);
    assert_eq!(verifier.add_epoch(&forged), Err(VerifyError::UncommittedEpoch));
    verifier.add_epoch(&chain.epochs[19].proof).unwrap();
    assert_eq!(verifier.add_epoch(&stale.epochs[29].proof), Err(VerifyError::UnknownEpoch(29)));

    let (keys, next) = (&chain.epochs[24].keys, &chain.epochs[25].keys);
    let early =
        tiercert_types::EpochStart::new(next.get_epoch_info(), &keys.build_last_block(None, 1, &[], next));
    assert_eq!(
        verifier.add_epoch(&early.to_proof()),
        Err(VerifyError::HeightOutsideEpoch { height: 1, epoch: 25 })
    );

    let strict = Verifier::new(&chain.keys.genesis).unwrap();
    strict.require_every_handover();
    chain.epochs[..8].iter().for_each(|epoch| strict.add_epoch(&epoch.proof).unwrap());
    assert_eq!(strict.add_epoch(&chain.epochs[19].proof), Err(VerifyError::UnknownEpoch(19)));
}

/// The endpoint serves the genuine handovers up to `last_genuine_epoch`, and a dealer's epoch 100 as the latest.
async fn request_forged_finality(new_key_epochs: &[u64], last_genuine_epoch: u64) -> Result<(), Error> {
    let chain = build_long_epoch_chain(100, new_key_epochs);
    let forged_chain = chain.clone();
    let behavior = tamper_with(move |path, value| {
        match path.strip_prefix("/v1/epochs/").map(|text| text.parse().unwrap()) {
            Some(epoch) if epoch <= last_genuine_epoch => {}
            Some(epoch) => *value = json!(forge_handover(&forged_chain, epoch)),
            None if path.contains("finality") => *value = json!(forge_handover(&forged_chain, 101).finality),
            None => {}
        }
    });
    let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
    client.get_latest_finality(Level::Full).await.map(drop)
}

#[tokio::test]
async fn a_dealer_cannot_hide_a_new_group_key_among_the_first_eight_handovers() {
    for (new_key_epoch, last_genuine_epoch) in [(1, 0), (1, 1), (1, 20), (8, 7), (8, 8)] {
        let result = request_forged_finality(&[new_key_epoch], last_genuine_epoch).await;
        assert_invalid(result, &format!("epoch {}:", last_genuine_epoch + 1));
    }
}

#[tokio::test]
async fn a_dealer_cannot_forge_a_handover_of_a_chain_with_fewer_than_eight() {
    assert_invalid(request_forged_finality(&[], 7).await, "epoch 8:");
}

/// See `journal/skipping-handovers.md`.
#[tokio::test]
#[should_panic(expected = "the client has accepted the forgery")]
async fn a_dealer_cannot_hide_a_new_group_key_after_epoch_8_from_a_new_client() {
    assert!(request_forged_finality(&[9], 8).await.is_err(), "the client has accepted the forgery");
}

#[tokio::test]
async fn a_replaced_group_key_of_the_genesis_authenticates_no_earlier_epoch() {
    let chain = build_long_epoch_chain(30, &[30]);
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::Honest], get_options());
    client.get_latest_finality(Level::Full).await.unwrap();
    let verifier = client.get_verifier();
    for epoch in [9, 20, 29, 31, 32] {
        assert!(verifier.add_epoch(&forge_handover(&chain, epoch)).is_err(), "{epoch}");
    }
    verifier.add_epoch(&chain.epochs[29].proof).unwrap();
    assert_eq!(client.get_finality(21, Level::Full).await.unwrap().value.header.epoch, 20);
}

#[tokio::test]
async fn a_handover_that_another_verifier_would_refuse_is_an_invalid_response() {
    let chain = build_long_epoch_chain(20, &[]);
    let false_signature = json!(chain.epochs[0].proof.finality.preliminary.signature);
    for (epoch, field, replacement) in
        [(20, "signers", json!("ff".repeat(100_000))), (9, "signature", false_signature)]
    {
        let behavior = tamper_with(move |path, value| {
            if path == format!("/v1/epochs/{epoch}") {
                value["finality"]["preliminary"][field] = replacement.clone();
            }
        });
        let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
        assert_invalid(client.get_finality(epoch + 1, Level::Full).await, &format!("epoch {epoch}:"));
    }
}
