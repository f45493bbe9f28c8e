//! The merging of threshold shares.

use std::sync::Arc;

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::{CheckedShare, Claim, Scheme, testing::TestChain};
use tiercert_types::{Bitmap, ValidatorIndex, development::CombineMode};

use crate::*;

fn create_checked_shares(chain: &TestChain, contributors: &Bitmap) -> Vec<(ValidatorIndex, CheckedShare)> {
    let scheme = chain.get_scheme(ValidatorIndex(0));
    contributors
        .iter_validators()
        .map(|i| (i, scheme.decode_unchecked(&chain.sign_share(&COMMIT, i)).unwrap()))
        .collect()
}

#[test]
fn any_t_validators_yield_the_same_certificate_in_any_partition() {
    let mut generator = ChaCha8Rng::seed_from_u64(5);
    for (validator_count, share_width) in [(1, 1), (2, 3), (4, 1), (5, 4), (12, 5), (110, 4)] {
        let mut chain = TestChain::new(validator_count, share_width);
        for (mode, part_size) in
            [(CombineMode::Batch, 100), (CombineMode::Batch, 3), (CombineMode::Individual, 7)]
        {
            Arc::make_mut(&mut chain.genesis).parameters.combine_mode = mode;
            let (scheme, mut validators) =
                (chain.get_scheme(ValidatorIndex(0)), Vec::from_iter(0..validator_count as u32));
            validators.shuffle(&mut generator);
            let contributors =
                Bitmap::from_indices(validator_count, validators.drain(..chain.genesis.threshold));
            let mut shares = create_checked_shares(&chain, &contributors);
            shares.shuffle(&mut generator);
            let merge_part = |part| scheme.merge_shares(&contributors, part).unwrap();
            let signature =
                scheme.add_signatures(&Vec::from_iter(shares.chunks(part_size).map(merge_part))).unwrap();
            assert_eq!(signature, chain.sign_as_group(&COMMIT));
            assert!(scheme.verify(&[Claim::Group(&COMMIT, &signature)]));
        }
    }
}

#[test]
fn fewer_than_t_shares_never_make_a_certificate() {
    for share_width in [1, 4] {
        let chain = TestChain::new(10, share_width);
        let (scheme, too_few) = (chain.get_scheme(ValidatorIndex(0)), chain.get_first_validators(6));
        let shares = create_checked_shares(&chain, &too_few);
        assert_eq!(scheme.merge_shares(&too_few, &shares), None);
        let partial_sum = scheme.merge_shares(&chain.get_first_validators(7), &shares).unwrap();
        // A chain of 8 validators has t = 6, so its scheme interpolates through exactly these shares.
        let smaller_chain = TestChain::new(8, share_width);
        let interpolated = smaller_chain
            .get_scheme(ValidatorIndex(0))
            .merge_shares(&smaller_chain.get_first_validators(6), &shares);
        for signature in [partial_sum, interpolated.unwrap()] {
            assert!(!scheme.verify(&[Claim::Group(&COMMIT, &signature)]));
        }
    }
}

#[test]
fn required_no_point_of_a_wide_share_is_padding() {
    let chain = TestChain::new(4, 4);
    let (scheme, contributors) = (chain.get_scheme(ValidatorIndex(0)), chain.get_first_validators(3));
    for point_index in 0..12 {
        let mut shares = create_checked_shares(&chain, &contributors);
        shares[point_index / 4].1.0[point_index % 4] = ByteArray(create_error(1).to_uncompressed());
        let signature = scheme.merge_shares(&contributors, &shares).unwrap();
        assert!(!scheme.verify(&[Claim::Group(&COMMIT, &signature)]), "point {point_index}");
    }
}

#[test]
fn malformed_merge_input_is_refused() {
    let chain = TestChain::new(4, 2);
    let (scheme, contributors) = (chain.get_scheme(ValidatorIndex(0)), chain.get_first_validators(3));
    let shares = create_checked_shares(&chain, &contributors);
    for wrong_set in [
        Bitmap::default(),
        Bitmap::full(4),
        Bitmap::from_indices(8, [0, 1, 7]),
        Bitmap::from_indices(9, 0..3),
    ] {
        assert_eq!(scheme.merge_shares(&wrong_set, &shares[..1]), None);
    }
    let changes: [fn(&mut (ValidatorIndex, CheckedShare)); 6] = [
        |(index, _)| *index = ValidatorIndex(0),
        |(index, _)| *index = ValidatorIndex(3),
        |(index, _)| *index = ValidatorIndex(u32::MAX),
        |(_, share)| share.0.truncate(1),
        |(_, share)| share.0[1].0[95] ^= 1,
        |(_, share)| share.0[1] = ByteArray(G1Projective::identity().to_uncompressed()),
    ];
    for change in changes {
        let mut shares = shares.clone();
        change(&mut shares[2]);
        assert_eq!(scheme.merge_shares(&contributors, &shares), None);
    }
}

#[test]
fn a_partial_sum_verifies_only_for_its_own_part_and_contributors() {
    let chain = TestChain::new(7, 2);
    let (scheme, contributors, part) =
        (chain.get_scheme(ValidatorIndex(0)), chain.get_first_validators(5), chain.get_first_validators(2));
    let mut sum = scheme.merge_shares(&contributors, &create_checked_shares(&chain, &part)).unwrap();
    assert!(scheme.verify_partial_sum(&COMMIT, &contributors, &part, &sum));
    assert!(!scheme.verify_partial_sum(&EARLIER_COMMIT, &contributors, &part, &sum));
    assert!(!scheme.verify_partial_sum(&COMMIT, &Bitmap::from_indices(7, [0, 1, 2, 3, 6]), &part, &sum));
    for wrong_part in [Bitmap::default(), Bitmap::new(7), chain.get_first_validators(3), Bitmap::full(7)] {
        assert!(!scheme.verify_partial_sum(&COMMIT, &contributors, &wrong_part, &sum));
    }
    add_error(&mut sum, create_small_order_point());
    for wrong_sum in create_malformed_signatures().into_iter().chain([sum]) {
        assert!(!scheme.verify_partial_sum(&COMMIT, &contributors, &part, &wrong_sum));
    }
}
