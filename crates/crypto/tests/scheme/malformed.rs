//! Random combinations of empty, malformed and crafted input.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::{CheckMethod, CheckedShare, SearchMethod, Share, VoteSecret};
use tiercert_types::{Aggregate, Bitmap, ValidatorIndex, development::CombineMode};

use crate::*;

const VALIDATOR_COUNT: usize = 7;

/// Draws each part of an input from its valid value and from the ways in which it can be wrong.
struct InputGenerator<'a> {
    chain: &'a TestChain,
    generator: ChaCha8Rng,
}

impl InputGenerator<'_> {
    fn is_next_part_wrong(&mut self) -> bool {
        self.generator.random_ratio(1, 8)
    }

    fn draw_list<T>(&mut self, draw_item: impl Fn(&mut Self, u32) -> T) -> Vec<T> {
        (0..self.generator.random_range(0..5)).map(|index| draw_item(self, index)).collect()
    }

    fn draw_signature(&mut self, valid: Signature) -> Signature {
        let outside_subgroup = encode_point(decode_point(&valid) + create_small_order_point());
        let others =
            [outside_subgroup, encode_point(create_small_order_point()), encode_point(create_error(1))];
        let wrong =
            *[&create_malformed_signatures()[..], &others].concat().choose(&mut self.generator).unwrap();
        if self.is_next_part_wrong() { wrong } else { valid }
    }

    fn draw_bitmap(&mut self, valid: Bitmap) -> Bitmap {
        let size = *[0, VALIDATOR_COUNT, 8, 64].choose(&mut self.generator).unwrap();
        let wrong = [Bitmap::new(size), Bitmap::full(size)].choose(&mut self.generator).unwrap().clone();
        if self.is_next_part_wrong() { wrong } else { valid }
    }

    fn draw_vote(&mut self, index: u32) -> Aggregate {
        let Aggregate { signers, signature } = self.chain.sign_aggregate(&COMMIT, [index]);
        Aggregate { signers: self.draw_bitmap(signers), signature: self.draw_signature(signature) }
    }

    fn draw_share(&mut self, index: u32) -> (ValidatorIndex, Share) {
        let mut points = self.chain.sign_share(&COMMIT, ValidatorIndex(index)).0;
        if self.is_next_part_wrong() {
            points.resize(self.generator.random_range(0..4), points[0]);
        }
        let wrong_index = *[0, 6, 7, 8, u32::MAX].choose(&mut self.generator).unwrap();
        let index = ValidatorIndex(if self.is_next_part_wrong() { wrong_index } else { index });
        (index, Share(points.into_iter().map(|point| self.draw_signature(point)).collect()))
    }
}

/// Keeps a point that does not decompress as bytes that do not decode either.
fn mirror_share(share: &Share) -> CheckedShare {
    let expand = |point: &Signature| match G1Affine::from_compressed_unchecked(&point.0).into_option() {
        Some(point) => ByteArray(point.to_uncompressed()),
        None => ByteArray([point.0[0]; 96]),
    };
    CheckedShare(share.0.iter().map(expand).collect())
}

#[test]
fn no_method_panics_on_empty_or_malformed_input_or_accepts_it() {
    for (share_width, mode) in
        [(1, CombineMode::Batch), (2, CombineMode::Batch), (2, CombineMode::Individual)]
    {
        let mut chain = TestChain::new(VALIDATOR_COUNT, share_width);
        Arc::make_mut(&mut chain.genesis).parameters.combine_mode = mode;
        let scheme = chain.get_scheme(ValidatorIndex(0));
        let mut inputs = InputGenerator { chain: &chain, generator: ChaCha8Rng::seed_from_u64(6) };
        let is_valid_vote = |vote: &Aggregate| {
            vote.signers.is_valid_for(VALIDATOR_COUNT)
                && !vote.signers.is_empty()
                && *vote == chain.sign_aggregate(&COMMIT, vote.signers.iter())
        };
        let is_valid_share = |(index, share): &(ValidatorIndex, Share)| {
            index.as_usize() < VALIDATOR_COUNT && *share == chain.sign_share(&COMMIT, *index)
        };
        for _ in 0..40 {
            let votes = inputs.draw_list(InputGenerator::draw_vote);
            let claims = Vec::from_iter(votes.iter().map(|vote| Claim::Aggregate(&COMMIT, vote)));
            assert_eq!(verify_claims(&chain, &claims), votes.iter().all(is_valid_vote), "{votes:?}");
            let result = scheme.aggregate(&COMMIT, &Vec::from_iter(&votes));
            assert!(result.aggregate.iter().all(is_valid_vote), "{votes:?}");
            assert!(!result.invalid_parts.iter().any(|&index| is_valid_vote(&votes[index])), "{votes:?}");
            let sum = scheme.add_signatures(&Vec::from_iter(votes.iter().map(|vote| vote.signature)));
            assert!(sum.is_some() || !votes.iter().all(is_valid_vote));

            let shares = inputs.draw_list(InputGenerator::draw_share);
            let expected = Vec::from_iter(shares.iter().map(is_valid_share));
            for method in [CheckMethod::Batch, CheckMethod::Individual, CheckMethod::NaiveRetry] {
                let results = scheme.check_shares(&COMMIT, &shares, method);
                assert_eq!(Vec::from_iter(results.iter().map(Option::is_some)), expected, "{shares:?}");
            }
            let mirrored = Vec::from_iter(shares.iter().map(|(index, share)| (*index, mirror_share(share))));
            assert_eq!(scheme.recheck_shares(&COMMIT, &mirrored), expected, "{shares:?}");
            for ((_, share), (_, expected)) in shares.iter().zip(&mirrored) {
                assert!(scheme.decode_unchecked(share).is_none_or(|actual| actual == *expected));
            }

            let contributors = inputs.draw_bitmap(chain.get_first_validators(chain.genesis.threshold));
            let part = inputs.draw_bitmap(chain.get_first_validators(shares.len()));
            let sum = scheme.merge_shares(&contributors, &mirrored);
            let is_verified =
                scheme.verify_partial_sum(&COMMIT, &contributors, &part, &sum.unwrap_or_default());
            let is_well_formed = contributors == chain.get_first_validators(chain.genesis.threshold)
                && part.is_valid_for(VALIDATOR_COUNT)
                && part.iter_validators().eq(shares.iter().map(|(index, _)| *index));
            assert_eq!(is_verified, is_well_formed && !expected.contains(&false), "{part:?} {shares:?}");
        }
    }
}

#[test]
fn required_no_sum_lists_a_validator_that_did_not_sign() {
    const NON_SIGNER: u32 = 5;
    let mut chain = TestChain::new(16, 1);
    // The keys of validators 0 and 1 add up to the identity, which their proofs of possession do not rule out.
    let negated = -Scalar::from_bytes_be(chain.vote_secrets[0].as_bytes()).unwrap();
    chain.vote_secrets[1] = VoteSecret::from_bytes(negated.to_bytes_be()).unwrap();
    let vote_key = chain.vote_secrets[1].get_public_key();
    chain.edit_genesis(|genesis| genesis.validators[1].vote_key = vote_key);
    let (scheme, mut generator) = (chain.get_scheme(ValidatorIndex(0)), ChaCha8Rng::seed_from_u64(7));
    let other_vote = decode_point(&chain.sign_aggregate(&EARLIER_COMMIT, [NON_SIGNER]).signature);
    let errors = [create_error(1), create_small_order_point(), other_vote];
    for _ in 0..60 {
        let part_size = generator.random_range(1..=3);
        let mut create_part = |members: &[u32]| {
            let mut part =
                chain.sign_aggregate(&COMMIT, members.iter().copied().filter(|&i| i != NON_SIGNER));
            let extra_member = generator.random_ratio(1, 20).then_some(NON_SIGNER);
            members.iter().copied().chain(extra_member).for_each(|index| part.signers.insert(index));
            part
        };
        let mut parts = Vec::from_iter(Vec::from_iter(0..16).chunks(part_size).map(&mut create_part));
        // Each error is added to one part and subtracted from another, so that sums over both hide it.
        for _ in 0..generator.random_range(0..3) {
            let error = *errors.choose(&mut generator).unwrap();
            for error in [error, -error] {
                let index = generator.random_range(0..parts.len());
                add_error(&mut parts[index].signature, error);
            }
        }
        for method in
            [SearchMethod::Exponent, SearchMethod::Division, SearchMethod::Bisection, SearchMethod::OneByOne]
        {
            let result = scheme.aggregate_with_search(&COMMIT, &Vec::from_iter(&parts), method);
            let Some(sum) = result.aggregate else { continue };
            assert!(!sum.signers.contains(NON_SIGNER), "{method:?} {parts:?}");
            assert_eq!(sum, chain.sign_aggregate(&COMMIT, sum.signers.iter()), "{method:?} {parts:?}");
        }
    }
    let cancelling =
        Aggregate { signers: chain.get_first_validators(2), signature: encode_point(create_error(1)) };
    assert!(!verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &cancelling)]));
    assert!(!verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &chain.sign_aggregate(&COMMIT, 0..2))]));
}

#[test]
fn a_point_of_order_three_never_decodes() {
    let chain = TestChain::new(4, 1);
    let (scheme, point) = (chain.get_scheme(ValidatorIndex(0)), create_small_order_point());
    // Two points take the vector arithmetic, if there is any, and one point takes `blst`.
    for count in [1, 2] {
        assert_eq!(scheme.add_signatures(&vec![encode_point(point); count]), None);
    }
    for bytes in [point.to_uncompressed(), [0; 96]] {
        let shares = [(ValidatorIndex(0), CheckedShare(vec![ByteArray(bytes)]))];
        assert_eq!(scheme.merge_shares(&chain.get_first_validators(3), &shares), None);
    }
}

#[test]
fn merging_no_shares_yields_the_identity_which_is_no_certificate() {
    let chain = TestChain::new(VALIDATOR_COUNT, 2);
    let (scheme, identity) = (chain.get_scheme(ValidatorIndex(0)), encode_point(G1Projective::identity()));
    assert_eq!(scheme.merge_shares(&Bitmap::default(), &[]), None);
    assert_eq!(scheme.merge_shares(&chain.get_first_validators(5), &[]), Some(identity));
    assert_eq!(scheme.add_signatures(&[]), Some(identity));
    assert!(!verify_claims(&chain, &[Claim::Group(&COMMIT, &identity)]));
}
