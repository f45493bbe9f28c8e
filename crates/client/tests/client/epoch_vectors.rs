//! The verifiers across epochs. The cases are also published as vectors, which the TypeScript tests read. Run with
//! `UPDATE_FIXTURES=1` to rewrite that file.

use serde_json::{Map, Value, json};
use tiercert_client::{
    CachingVerifier, Epoch, EpochProof, Finality, GroupVerifier, Header, Level, Verifier,
    VerifyError::{self, *},
    testing::{MockChain, build_epoch_chain},
};
use tiercert_crypto::testing::TestChain;
use tiercert_types::{Block, Commitments, EpochStart, Height};

use crate::assert_fixture;

struct Case<T> {
    name: &'static str,
    value: T,
    error: VerifyError,
}

/// Returns a verifier that knows the epochs up to `epoch`.
fn create_verifier(chain: &MockChain, epoch: u64) -> Verifier {
    let verifier = Verifier::new(&chain.keys.genesis).unwrap();
    chain.epochs[..epoch as usize].iter().for_each(|epoch| verifier.add_epoch(&epoch.proof).unwrap());
    verifier
}

/// Returns a block at level full that `keys` have signed, whatever the heights of their epoch are.
fn sign_height(keys: &TestChain, height: u64) -> Finality {
    let header = Header { epoch: keys.epoch.0, height, ..Header::default() };
    let block = keys.certify_block(Block::seal(header, Commitments::default().encode_metadata(&()), &[]));
    Finality { saved: None, ..keys.build_finality(&block) }
}

fn list_invalid_finalities(chain: &MockChain) -> Vec<Case<Finality>> {
    let (old_keys, new_keys) = (&chain.keys, &chain.epochs[0].keys);
    let attach_saved =
        |height, saved| Finality { saved: Some(saved), ..chain.get_finality(height, Level::Full) };
    let mut relabeled_saved = new_keys.certify_saved(Height(6));
    relabeled_saved.epoch = Epoch(2);
    let mut old_signers = sign_height(new_keys, 4);
    old_signers.preliminary.signers = old_keys.get_first_validators(3);
    let cases = [
        ("height_after_epoch", sign_height(old_keys, 4), HeightOutsideEpoch { height: 4, epoch: 0 }),
        ("height_before_epoch", sign_height(new_keys, 3), HeightOutsideEpoch { height: 3, epoch: 1 }),
        ("unknown_epoch", sign_height(&chain.epochs[2].keys.create_successor(4), 13), UnknownEpoch(4)),
        (
            "threshold_of_previous_epoch",
            old_signers,
            TooFewSigners { level: Level::Preliminary, count: 3, required: 5 },
        ),
        (
            "saved_by_earlier_epoch",
            attach_saved(4, old_keys.certify_saved(Height(4))),
            HeightOutsideEpoch { height: 4, epoch: 0 },
        ),
        (
            "saved_before_epoch",
            attach_saved(2, new_keys.certify_saved(Height(2))),
            HeightOutsideEpoch { height: 2, epoch: 1 },
        ),
        ("saved_epoch_changed", attach_saved(6, relabeled_saved), InvalidSignature(Level::Saved)),
    ];
    cases.map(|(name, value, error)| Case { name, value, error }).into()
}

/// Each is invalid for a verifier that knows the epoch of its last block.
fn list_invalid_epochs(chain: &MockChain) -> Vec<Case<EpochProof>> {
    let edit_proof = |epoch: usize, edit: &dyn Fn(&mut EpochProof)| {
        let mut proof = chain.epochs[epoch - 1].proof.clone();
        edit(&mut proof);
        proof
    };
    let build_handover = |keys: &TestChain, next: &TestChain| {
        EpochStart::new(next.get_epoch_info(), &keys.build_last_block(None, 1, &[], next)).to_proof()
    };
    let (keys, next) = (&chain.keys, &chain.epochs[0].keys);
    let mut dealer = keys.clone();
    dealer.vote_secrets.clone_from(&next.vote_secrets);
    let cases = [
        ("vote_keys_changed", edit_proof(1, &|proof| proof.vote_keys.swap(0, 1)), UncommittedEpoch),
        ("group_key_changed", edit_proof(1, &|proof| proof.group_key = proof.vote_keys[0]), UncommittedEpoch),
        (
            "not_the_last_block",
            edit_proof(1, &|proof| proof.finality = chain.get_finality(2, Level::Full)),
            UncommittedEpoch,
        ),
        ("last_height_changed", edit_proof(1, &|proof| proof.finality.header.height += 1), BlockHashMismatch),
        (
            "no_full_certificate",
            edit_proof(1, &|proof| proof.finality.full = None),
            InsufficientLevel { actual: Level::Preliminary, least: Level::Full },
        ),
        ("group_signature_alone", build_handover(&dealer, next), InvalidSignature(Level::Preliminary)),
        (
            "epoch_skipped",
            build_handover(keys, &chain.epochs[1].keys),
            NonConsecutiveEpoch { epoch: 2, header_epoch: 0 },
        ),
    ];
    cases.map(|(name, value, error)| Case { name, value, error }).into()
}

/// Another valid handover to epoch 1.
fn build_conflicting_epoch(chain: &MockChain) -> EpochProof {
    let next = chain.keys.create_successor_with_new_key(4);
    EpochStart::new(next.get_epoch_info(), &chain.keys.build_last_block(None, 1, &[], &next)).to_proof()
}

#[test]
fn the_published_vectors_are_these_cases() {
    fn to_object<T>(cases: Vec<Case<T>>, to_json: fn(T) -> Value) -> Map<String, Value> {
        cases.into_iter().map(|case| (case.name.to_owned(), to_json(case.value))).collect()
    }
    let chain = build_epoch_chain();
    let vectors = json!({
        "genesis": chain.keys.genesis,
        "compact_genesis": chain.keys.genesis.to_compact(),
        "epochs": Vec::from_iter(chain.epochs.iter().map(|epoch| &epoch.proof)),
        "finalities": Vec::from_iter((1..=12).map(|height| chain.get_finality(height, Level::Saved))),
        "transactions": Vec::from_iter((1..=12).map(|height| chain.get_transactions(height))),
        "conflicting_epoch": build_conflicting_epoch(&chain),
        "invalid_finalities": to_object(list_invalid_finalities(&chain), |value| json!(value)),
        "invalid_epochs": to_object(list_invalid_epochs(&chain), |value| json!(value)),
    });
    assert_fixture("../crypto/tests/epoch-vectors.json", &vectors);
}

#[test]
fn each_block_verifies_once_its_epochs_are_known() {
    let chain = build_epoch_chain();
    for epoch in 0..=3 {
        let verifier = create_verifier(&chain, epoch);
        for height in 1..=12 {
            let finality = chain.get_finality(height, Level::Saved);
            match verifier.verify_finality(&finality, Level::Saved) {
                Err(UnknownEpoch(unknown)) => assert!(unknown > epoch, "height {height}"),
                result => {
                    assert!(result.is_ok() && (height / 3).min(3) <= epoch, "height {height}: {result:?}")
                }
            }
        }
    }
}

#[test]
fn invalid_finalities_and_handovers_are_rejected_with_their_cause() {
    let chain = build_epoch_chain();
    for Case { name, value, error } in list_invalid_finalities(&chain) {
        assert_eq!(
            create_verifier(&chain, 3).verify_finality(&value, Level::Preliminary),
            Err(error),
            "{name}"
        );
    }
    for Case { name, value, error } in list_invalid_epochs(&chain) {
        let verifier = create_verifier(&chain, value.finality.header.epoch);
        assert_eq!(verifier.add_epoch(&value), Err(error), "{name}");
        assert_eq!(verifier.get_latest_epoch(), value.finality.header.get_epoch(), "{name}");
    }
}

#[test]
fn handovers_are_added_in_sequence_and_never_replaced() {
    let chain = build_epoch_chain();
    let verifier = create_verifier(&chain, 1);
    assert_eq!(verifier.add_epoch(&chain.epochs[2].proof), Err(UnknownEpoch(2)));
    assert_eq!(verifier.add_epoch(&chain.epochs[0].proof), Ok(()));
    assert_eq!(verifier.add_epoch(&build_conflicting_epoch(&chain)), Err(ConflictingEpoch(1)));
    assert_eq!(verifier.get_epoch_proofs(Epoch(9)), [chain.epochs[0].proof.clone().into()]);
}

#[test]
fn a_compact_genesis_follows_every_handover() {
    let chain = build_epoch_chain();
    let verifier = Verifier::new(&chain.keys.genesis.to_compact()).unwrap();
    chain.epochs.iter().for_each(|epoch| verifier.add_epoch(&epoch.proof).unwrap());
}

#[test]
fn the_group_key_alone_accepts_every_epoch_that_has_it() {
    let chain = build_epoch_chain();
    let verifier = GroupVerifier::new(chain.keys.genesis.group_key, chain.keys.genesis.chain_id).unwrap();
    for height in 1..=12 {
        let result = verifier.verify_finality(&chain.get_finality(height, Level::Full), Level::Full);
        assert_eq!(result.is_ok(), height <= 9, "height {height}");
    }
}

#[test]
fn a_verifier_from_an_epoch_start_follows_later_epochs_and_knows_no_earlier_one() {
    let mut keys = TestChain::new(4, 1);
    let (mut starts, mut finalities, mut parent) = (Vec::new(), Vec::new(), None);
    for slot in 1..=12 {
        let next = keys.create_successor(4);
        let block = keys.build_last_block(parent.as_ref(), slot, &[], &next);
        starts.push(EpochStart::new(next.get_epoch_info(), &block));
        finalities.push(keys.build_finality(&block));
        (keys, parent) = (next, Some(block));
    }
    let verifier = Verifier::from_epoch_start(keys.genesis.chain_id, &starts[0]).unwrap();
    starts[1..].iter().for_each(|start| verifier.add_epoch(&start.to_proof()).unwrap());
    assert_eq!(verifier.verify_finality(&finalities[0], Level::Saved), Err(UnknownEpoch(0)));
    for finality in &finalities[1..] {
        assert_eq!(verifier.verify_finality(finality, Level::Saved), Ok(Level::Saved));
    }
    let mut saved = keys.certify_saved(Height(12));
    assert_eq!(verifier.verify_saved(&saved), Ok(()));
    saved.height += 1;
    assert_eq!(verifier.verify_saved(&saved), Err(InvalidSignature(Level::Saved)));
}

#[test]
fn the_cache_forgets_a_block_beyond_the_end_of_its_epoch() {
    let chain = build_epoch_chain();
    let (verifier, finality) =
        (CachingVerifier::new(create_verifier(&chain, 0)), sign_height(&chain.keys, 4));
    assert_eq!(verifier.verify_finality(&finality, Level::Full), Ok(Level::Full));
    verifier.add_epoch(&chain.epochs[0].proof).unwrap();
    assert_eq!(
        verifier.verify_finality(&finality, Level::Full),
        Err(HeightOutsideEpoch { height: 4, epoch: 0 })
    );
}
