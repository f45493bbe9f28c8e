//! The signatures of survey answers.

use tiercert_crypto::{Scheme, testing::TestChain};
use tiercert_types::{Aggregate, Bitmap, ByteArray, Hash, ValidatorIndex};

#[test]
fn sum_of_answers_omits_votes_and_answers_with_another_digest() {
    let (chain, digest, other_digest) = (TestChain::new(12, 1), ByteArray([1; 32]), ByteArray([2; 32]));
    let sign_answer = |index: u32, digest: &Hash| Aggregate {
        signers: Bitmap::from_indices(12, [index]),
        signature: chain.get_scheme(ValidatorIndex(index)).sign_answer(digest),
    };
    let mut parts: Vec<_> = (0..12).map(|index| sign_answer(index, &digest)).collect();
    (parts[3], parts[8]) = (sign_answer(3, &other_digest), chain.sign_aggregate(&crate::COMMIT, [8]));
    let scheme = chain.get_scheme(ValidatorIndex(0));
    let result = scheme.aggregate_answers(&digest, &Vec::from_iter(&parts));
    let sum = result.aggregate.unwrap();
    assert_eq!((result.invalid_parts, sum.signers.count()), (vec![3, 8], 10));
    assert_eq!(scheme.aggregate_answers(&digest, &[&sum]).aggregate.as_ref(), Some(&sum));
    assert_eq!(scheme.aggregate_answers(&other_digest, &[&sum]).aggregate, None);
}
