//! A hint never changes a verdict.

use rand::RngExt;
use tiercert_crypto::Hint;
use tiercert_types::Aggregate;

use crate::*;

/// Returns each of `hints`, each mixture of two, and malformed ones.
fn mix_hints(hints: &[Hint]) -> Vec<Hint> {
    let mut roots = vec![ByteArray([0; _]), ByteArray([0xff; _]), ByteArray(rand::rng().random())];
    roots.extend(hints.iter().map(|hint| hint.root));
    let identity = G1Affine::from(G1Projective::identity());
    let mut preimages = vec![ByteArray([0; _]), ByteArray([0xff; _]), ByteArray(identity.to_uncompressed())];
    preimages.extend(hints.iter().map(|hint| hint.preimage));
    roots.iter().flat_map(|&root| preimages.iter().map(move |&preimage| Hint { preimage, root })).collect()
}

#[test]
fn required_no_hint_changes_a_verdict() {
    let chain = TestChain::new(7, 2);
    let scheme = chain.get_scheme(ValidatorIndex(0));
    let (valid, group_signature) = (chain.sign_aggregate(&COMMIT, 0..5u32), chain.sign_as_group(&COMMIT));
    let mut signatures = vec![valid.signature, group_signature];
    for error in [create_error(1), create_small_order_point()] {
        signatures.extend(
            [valid.signature, group_signature].map(|valid| encode_point(decode_point(&valid) + error)),
        );
    }
    signatures.extend(create_malformed_signatures());
    for signature in signatures {
        let aggregate = Aggregate { signature, ..valid.clone() };
        for (claim, valid_claim) in [
            (Claim::Aggregate(&COMMIT, &aggregate), Claim::Aggregate(&COMMIT, &valid)),
            (Claim::Aggregate(&EARLIER_COMMIT, &aggregate), Claim::Aggregate(&COMMIT, &valid)),
            (Claim::Group(&COMMIT, &signature), Claim::Group(&COMMIT, &group_signature)),
        ] {
            let expected = verify_claims(&chain, &[claim]);
            let hints = Vec::from_iter(
                [claim, valid_claim].into_iter().filter_map(|claim| scheme.compute_hint(claim)),
            );
            for hint in mix_hints(&hints) {
                assert_eq!(scheme.verify_with_hint(claim, Some(&hint)), expected, "{claim:?} with {hint:?}");
            }
        }
    }
}
