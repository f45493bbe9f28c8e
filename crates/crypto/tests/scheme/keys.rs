//! Secrets, the dealer and proofs of possession.

use std::sync::Arc;

use blstrs::{G2Affine, G2Projective};
use tiercert_crypto::{
    BlsScheme, Claim, Error, Scheme, ShareSecret, TransportSecret, VoteSecret, deal, deal_from_seed,
    testing::TestChain, verify_possession,
};
use tiercert_types::{Aggregate, Bitmap, PublicKey, ValidatorIndex};

use crate::*;

type Roster = Vec<(PublicKey, Signature)>;

fn get_roster(chain: &TestChain) -> Roster {
    chain
        .genesis
        .validators
        .iter()
        .map(|entry| (entry.vote_key, entry.proof_of_possession.unwrap()))
        .collect()
}

#[test]
fn required_a_rogue_key_has_no_proof_of_possession() {
    let mut chain = TestChain::new(4, 1);
    let mut roster = get_roster(&chain);
    let keys: Vec<G2Projective> =
        roster.iter().map(|(key, _)| G2Affine::from_compressed(&key.0).unwrap().into()).collect();
    let proofs: Vec<_> = roster.iter().map(|(_, proof)| decode_point(proof)).collect();
    let rogue_key = ByteArray((keys[3] - keys[1] - keys[2]).to_compressed());
    // In a genesis, the key would let validator 3 alone sign for validators 1 to 3.
    Arc::make_mut(&mut chain.genesis).validators[3].vote_key = rogue_key;
    let forgery = Aggregate { signers: Bitmap::from_indices(4, 1..4), ..chain.sign_aggregate(&COMMIT, [3]) };
    assert!(chain.get_scheme(ValidatorIndex(0)).verify(&[Claim::Aggregate(&COMMIT, &forgery)]));
    for proof in [proofs[3], proofs[3] - proofs[1] - proofs[2]] {
        roster[3] = (rogue_key, encode_point(proof));
        assert_eq!(verify_possession(&roster), Err(Error::InvalidPossession(3)));
    }
}

#[test]
fn a_roster_with_an_invalid_key_or_proof_is_rejected_by_index() {
    let valid_roster = get_roster(&TestChain::new(70, 1));
    assert_eq!(verify_possession(&valid_roster), Ok(()));
    let verify_changed = |change: &dyn Fn(&mut Roster)| {
        let mut roster = valid_roster.clone();
        change(&mut roster);
        verify_possession(&roster).unwrap_err()
    };
    assert_eq!(verify_changed(&|roster| roster[69] = roster[4]), Error::DuplicateVoteKey(4, 69));
    let identity = (ByteArray(G2Projective::identity().to_compressed()), create_malformed_signatures()[0]);
    assert_eq!(verify_changed(&|roster| roster[33] = identity), Error::InvalidVoteKey(33));
    let mut outside_subgroup = valid_roster[5].0;
    loop {
        outside_subgroup.0[95] = outside_subgroup.0[95].wrapping_add(1);
        if G2Affine::from_compressed_unchecked(&outside_subgroup.0).is_some().into() {
            break;
        }
    }
    assert_eq!(verify_changed(&|roster| roster[5].0 = outside_subgroup), Error::InvalidVoteKey(5));
    let add_torsion = |roster: &mut Vec<(_, _)>| add_error(&mut roster[6].1, create_small_order_point());
    assert_eq!(verify_changed(&add_torsion), Error::InvalidPossession(6));
    let add_cancelling_errors = |roster: &mut Vec<(_, _)>| {
        add_error(&mut roster[1].1, create_error(1));
        add_error(&mut roster[2].1, create_error(-1));
    };
    assert_eq!(verify_changed(&add_cancelling_errors), Error::InvalidPossession(1));
}

#[test]
fn a_scheme_refuses_secrets_that_do_not_match_the_genesis() {
    let mut chain = TestChain::new(4, 2);
    let get_error = |chain: &TestChain, index, [vote, transport, share]: [usize; 3]| {
        let (vote, share) = (chain.vote_secrets[vote].clone(), chain.share_secrets[share].clone());
        let info = Arc::new((&*chain.genesis).into());
        BlsScheme::new(chain.genesis.chain_id, info, index, vote, share, &chain.transport_secrets[transport])
            .err()
            .unwrap()
    };
    for (field, owners) in [("vote_key", [0, 1, 1]), ("transport_key", [1, 0, 1]), ("share_keys", [1, 1, 0])]
    {
        assert_eq!(get_error(&chain, ValidatorIndex(1), owners), Error::SecretMismatch { field, index: 1 });
    }
    assert_eq!(
        get_error(&chain, ValidatorIndex(4), [0; 3]),
        Error::UnknownValidator { index: 4, validator_count: 4 }
    );
    Arc::make_mut(&mut chain.genesis).validators[2].share_keys.pop();
    assert!(
        get_error(&chain, ValidatorIndex(0), [0; 3]).to_string().contains("validator 2 has 1 share_keys")
    );
}

#[test]
fn secrets_round_trip_as_hex_and_stay_out_of_debug_output() {
    let secrets = (VoteSecret::generate(), TransportSecret::generate(), deal(1, 2).share_secrets.remove(0));
    let json = serde_json::to_string(&secrets).unwrap();
    let (vote, transport, share): (VoteSecret, TransportSecret, ShareSecret) =
        serde_json::from_str(&json).unwrap();
    assert!(json.contains(&const_hex::encode(secrets.0.as_bytes())));
    assert_eq!((vote.as_bytes(), transport.as_bytes()), (secrets.0.as_bytes(), secrets.1.as_bytes()));
    assert_eq!(share.get_public_keys(), secrets.2.get_public_keys());
    assert!(!format!("{secrets:?}").contains(|character: char| character.is_ascii_digit()));
    for bytes in [[0; 32], [0xff; 32]] {
        assert_eq!(VoteSecret::from_bytes(bytes).err(), Some(Error::InvalidSecret));
        assert!(serde_json::from_value::<VoteSecret>(const_hex::encode(bytes).into()).is_err());
    }
}

#[test]
fn a_dealing_repeats_only_with_the_same_seed() {
    assert_eq!(deal_from_seed(40, 2, &[1; 32]).share_keys, deal_from_seed(40, 2, &[1; 32]).share_keys);
    assert_ne!(deal_from_seed(4, 1, &[1; 32]).group_key, deal_from_seed(4, 1, &[2; 32]).group_key);
    assert_ne!(deal(4, 1).group_key, deal(4, 1).group_key);
}
