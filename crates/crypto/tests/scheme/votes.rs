//! Vote signatures and their aggregation.

use blstrs::{G1Projective, Scalar};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::{Claim, Scheme, SearchMethod, Verifier, VerifyError, testing::TestChain};
use tiercert_types::{Aggregate, Bitmap, Hash, Level, Statement, ValidatorIndex, View};

use crate::*;

fn create_votes(chain: &TestChain) -> Vec<Aggregate> {
    (0..chain.genesis.validators.len() as u32).map(|index| chain.sign_aggregate(&COMMIT, [index])).collect()
}

/// Returns the parts that are listed as invalid, after asserting that the result is the sum of all others.
fn find_invalid_parts(chain: &TestChain, scheme: &impl Scheme, parts: &[Aggregate]) -> Vec<usize> {
    let result = scheme.aggregate(&COMMIT, &parts.iter().collect::<Vec<_>>());
    let remaining = parts.iter().enumerate().filter(|(index, _)| !result.invalid_parts.contains(index));
    let expected =
        chain.sign_aggregate(&COMMIT, remaining.flat_map(|(_, part)| part.signers.iter_validators()));
    assert_eq!(result.aggregate, Some(expected).filter(|expected| !expected.signers.is_empty()));
    result.invalid_parts
}

#[test]
fn aggregates_verify_for_signer_sets_of_every_density() {
    let chain = TestChain::new(70, 1);
    let (scheme, mut generator) = (chain.get_scheme(ValidatorIndex(3)), ChaCha8Rng::seed_from_u64(1));
    assert_eq!(scheme.sign_vote(&COMMIT), chain.sign_aggregate(&COMMIT, [3]).signature);
    for percent in (5..=100).step_by(5) {
        let signers = (0..70).filter(|&index| index == percent / 2 || generator.random_ratio(percent, 100));
        let mut aggregate = chain.sign_aggregate(&COMMIT, signers);
        assert!(verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &aggregate)]), "{:?}", aggregate.signers);
        aggregate.signers.remove(percent / 2);
        assert!(!verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &aggregate)]));
    }
}

#[test]
fn every_search_method_finds_exactly_the_invalid_votes() {
    let chain = TestChain::new(32, 1);
    let (scheme, votes) = (chain.get_scheme(ValidatorIndex(0)), create_votes(&chain));
    let mut generator = ChaCha8Rng::seed_from_u64(2);
    for percent in [0, 2, 2, 5, 5, 10, 10, 30, 100] {
        let mut parts = votes[..generator.random_range(17..=32)].to_vec();
        let expected: Vec<_> = (0..parts.len()).filter(|_| generator.random_ratio(percent, 100)).collect();
        expected
            .iter()
            .for_each(|&index| parts[index] = chain.sign_aggregate(&EARLIER_COMMIT, [index as u32]));
        assert_eq!(find_invalid_parts(&chain, &scheme, &parts), expected);
        for method in [SearchMethod::Division, SearchMethod::Bisection, SearchMethod::OneByOne] {
            let result = scheme.aggregate_with_search(&COMMIT, &parts.iter().collect::<Vec<_>>(), method);
            assert_eq!(result.invalid_parts, expected, "{method:?}");
        }
    }
}

#[test]
fn an_invalid_shard_aggregate_is_found() {
    let chain = TestChain::new(40, 1);
    let mut parts: Vec<_> =
        (0..4).map(|shard| chain.sign_aggregate(&COMMIT, shard * 10..shard * 10 + 9)).collect();
    parts[2].signers.insert(29);
    assert_eq!(find_invalid_parts(&chain, &chain.get_scheme(ValidatorIndex(0)), &parts), [2]);
}

#[test]
fn crafted_errors_never_get_a_valid_part_listed() {
    let chain = TestChain::new(16, 1);
    let (scheme, votes) = (chain.get_scheme(ValidatorIndex(0)), create_votes(&chain));
    // Equal errors at indices 2 and 6 have the weighted residual of a single error at index 4.
    let mut cases = vec![vec![(2, 1), (6, 1)], vec![(0, 2), (1, -1)], vec![(1, 1), (2, -2), (3, 1), (9, 1)]];
    let mut generator = ChaCha8Rng::seed_from_u64(3);
    cases.extend(
        (0..30).map(|_| {
            (0..4).map(|_| (generator.random_range(0..16), generator.random_range(-2..=2))).collect()
        }),
    );
    for errors in cases {
        let mut parts = votes.clone();
        errors.iter().for_each(|&(index, factor): &(usize, i64)| {
            add_error(&mut parts[index].signature, create_error(factor))
        });
        for index in find_invalid_parts(&chain, &scheme, &parts) {
            assert_ne!(parts[index], votes[index], "errors {errors:?}");
        }
    }
}

#[test]
fn a_duplicate_signer_is_never_counted_twice() {
    let chain = TestChain::new(4, 1);
    let (scheme, votes) = (chain.get_scheme(ValidatorIndex(0)), create_votes(&chain));
    let result = scheme.aggregate(&COMMIT, &[&votes[0], &votes[1], &votes[1]]);
    assert_eq!(
        (result.aggregate, result.invalid_parts),
        (Some(chain.sign_aggregate(&COMMIT, [0, 1])), vec![])
    );
    let signature = scheme.add_signatures(&[0, 1, 1].map(|index| votes[index].signature)).unwrap();
    for signer_count in [2, 3] {
        let aggregate = Aggregate { signers: chain.get_first_validators(signer_count), signature };
        assert!(!verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &aggregate)]));
    }
}

#[test]
fn identity_points_malformed_points_and_malformed_bitmaps_are_rejected() {
    let chain = TestChain::new(10, 1);
    let (scheme, votes) = (chain.get_scheme(ValidatorIndex(0)), create_votes(&chain));
    let bitmaps = [
        Bitmap::default(),
        Bitmap::new(10),
        Bitmap::from_indices(24, [1]),
        Bitmap::from_indices(16, [1, 10]),
    ];
    let wrong_bitmaps = bitmaps.map(|signers| Aggregate { signers, ..votes[1].clone() });
    let wrong_points =
        create_malformed_signatures().map(|signature| Aggregate { signature, ..votes[1].clone() });
    let empty = chain.sign_aggregate(&COMMIT, [0_u32; 0]);
    for part in wrong_bitmaps.into_iter().chain(wrong_points).chain([empty]) {
        assert!(!verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &part)]));
        assert!(!verify_claims(
            &chain,
            &[Claim::Aggregate(&COMMIT, &votes[0]), Claim::Aggregate(&COMMIT, &part)]
        ));
        assert!(!verify_claims(&chain, &[Claim::Group(&COMMIT, &part.signature)]));
        assert_eq!(find_invalid_parts(&chain, &scheme, &[votes[0].clone(), part, votes[2].clone()]), [1]);
    }
    assert!(find_invalid_parts(&chain, &scheme, &[]).is_empty());
    assert_eq!(scheme.add_signatures(&[votes[0].signature, create_malformed_signatures()[3]]), None);
}

#[test]
fn signatures_outside_the_subgroup_are_rejected() {
    let chain = TestChain::new(10, 1);
    let (scheme, mut parts) = (chain.get_scheme(ValidatorIndex(0)), create_votes(&chain));
    let mut group_signature = chain.sign_as_group(&COMMIT);
    add_error(&mut group_signature, create_small_order_point());
    assert!(!verify_claims(&chain, &[Claim::Group(&COMMIT, &group_signature)]));
    assert!(!verify_claims(
        &chain,
        &[Claim::Aggregate(&COMMIT, &parts[0]), Claim::Group(&COMMIT, &group_signature)]
    ));
    add_error(&mut parts[4].signature, create_small_order_point());
    assert!(!verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &parts[4])]));
    assert_eq!(find_invalid_parts(&chain, &scheme, &parts), [4]);
    // The whole sum is in the subgroup again, but not once part 7 is removed.
    add_error(&mut parts[7].signature, create_error(1) - create_small_order_point());
    assert_eq!(find_invalid_parts(&chain, &scheme, &parts), [4, 7]);
}

#[test]
fn errors_in_two_claims_do_not_cancel() {
    let chain = TestChain::new(4, 1);
    let (mut aggregate, mut signature) = (chain.sign_aggregate(&COMMIT, 0..3), chain.sign_as_group(&COMMIT));
    assert!(verify_claims(
        &chain,
        &[Claim::Aggregate(&COMMIT, &aggregate), Claim::Group(&COMMIT, &signature)]
    ));
    add_error(&mut aggregate.signature, create_error(1));
    add_error(&mut signature, create_error(-1));
    assert!(!verify_claims(
        &chain,
        &[Claim::Aggregate(&COMMIT, &aggregate), Claim::Group(&COMMIT, &signature)]
    ));
}

#[test]
fn required_a_prepare_quorum_is_not_a_preliminary_certificate() {
    let chain = TestChain::new(4, 1);
    let mut finality = chain.build_finality(&chain.build_final_block(None, 1, &[]));
    let prepare = Statement::Prepare { view: View(finality.header.height), block_hash: finality.block_hash };
    finality.preliminary = chain.sign_aggregate(&prepare, 0..4);
    let result = Verifier::new(&chain.genesis).unwrap().verify_finality(&finality, Level::Preliminary);
    assert_eq!(result, Err(VerifyError::InvalidSignature(Level::Preliminary)));
}

#[test]
fn required_the_forgeable_plain_sum_of_shares_is_not_a_certificate() {
    // With t = 4 the polynomial is cubic, so f(1) + ... + f(5) = 5 (f(2) - f(3) + f(4)).
    let chain = TestChain::new(5, 1);
    let forge_sum = |points: &[G1Projective]| (points[1] - points[2] + points[3]) * Scalar::from(5);
    let shares: Vec<_> =
        (0..5).map(|index| decode_point(&chain.sign_share(&COMMIT, ValidatorIndex(index)).0[0])).collect();
    assert_eq!(forge_sum(&shares), shares.iter().sum::<G1Projective>());
    let votes: Vec<_> = create_votes(&chain).iter().map(|vote| decode_point(&vote.signature)).collect();
    for signature in [forge_sum(&shares), forge_sum(&votes)].map(encode_point) {
        let aggregate = Aggregate { signers: Bitmap::full(5), signature };
        assert!(!verify_claims(&chain, &[Claim::Aggregate(&COMMIT, &aggregate)]));
        assert!(!verify_claims(&chain, &[Claim::Group(&COMMIT, &signature)]));
    }
}

#[test]
fn a_proposal_signature_binds_the_proposer_and_the_digest() {
    let chain = TestChain::new(4, 1);
    let (digest, scheme) = (Hash::compute(&[b"proposal"]), chain.get_scheme(ValidatorIndex(0)));
    let signature = chain.get_scheme(ValidatorIndex(2)).sign_digest(&digest);
    let verdicts = [2, 1, 4, u32::MAX]
        .map(|proposer| scheme.verify_digest(ValidatorIndex(proposer), &digest, &signature));
    assert_eq!(verdicts, [true, false, false, false]);
    assert!(!scheme.verify_digest(ValidatorIndex(2), &Hash::default(), &signature));
}
