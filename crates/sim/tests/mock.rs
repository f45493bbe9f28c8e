//! The mock scheme has the algebraic properties on which the simulator relies.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::{CheckMethod, CheckedShare, Claim, Scheme};
use tiercert_sim::mock::MockScheme;
use tiercert_types::{Aggregate, Bitmap, Height, Statement, ValidatorIndex};

const STATEMENT: Statement = Statement::Store { height: Height(1) };
const OTHER_STATEMENT: Statement = Statement::Store { height: Height(2) };

fn deal(threshold: usize) -> Vec<MockScheme> {
    MockScheme::deal(7, threshold, 3, &mut ChaCha8Rng::seed_from_u64(1))
}

fn sign_shares(
    schemes: &[MockScheme],
    indices: &[u32],
    statement: &Statement,
) -> Vec<(ValidatorIndex, CheckedShare)> {
    let sign =
        |index: u32| schemes[0].decode_unchecked(&schemes[index as usize].sign_share(statement)).unwrap();
    indices.iter().map(|&index| (ValidatorIndex(index), sign(index))).collect()
}

#[test]
fn partial_sums_of_any_t_shares_add_up_to_the_group_signature() {
    let schemes = deal(5);
    for indices in [[0, 1, 2, 3, 4], [1, 3, 4, 5, 6]] {
        let contributors = Bitmap::from_indices(7, indices);
        let merge =
            |part| schemes[0].merge_shares(&contributors, &sign_shares(&schemes, part, &STATEMENT)).unwrap();
        let sums = [merge(&indices[..2]), merge(&indices[2..])];
        let signature = schemes[0].add_signatures(&sums).unwrap();
        assert!(schemes[0].verify(&[Claim::Group(&STATEMENT, &signature)]));
        assert!(!schemes[0].verify(&[Claim::Group(&OTHER_STATEMENT, &signature)]));
        let part = Bitmap::from_indices(7, indices[..2].iter().copied());
        let verify = |sum| schemes[0].verify_partial_sum(&STATEMENT, &contributors, &part, sum);
        assert_eq!(sums.each_ref().map(verify), [true, false]);
    }
}

#[test]
fn missing_or_forged_share_spoils_the_group_signature() {
    let schemes = deal(5);
    let contributors = Bitmap::from_indices(7, 0..5);
    let mut shares = sign_shares(&schemes, &[0, 1, 2, 3], &STATEMENT);
    assert_eq!(schemes[0].merge_shares(&Bitmap::from_indices(7, 0..4), &shares), None);
    for extra in [vec![], sign_shares(&schemes, &[4], &OTHER_STATEMENT)] {
        shares.extend(extra);
        let signature = schemes[0].merge_shares(&contributors, &shares).unwrap();
        assert!(!schemes[0].verify(&[Claim::Group(&STATEMENT, &signature)]));
    }
    assert_eq!(schemes[0].recheck_shares(&STATEMENT, &shares), [true, true, true, true, false]);
    let sent = [
        (ValidatorIndex(0), schemes[0].sign_share(&STATEMENT)),
        (ValidatorIndex(1), schemes[2].sign_share(&STATEMENT)),
    ];
    let checked = schemes[0].check_shares(&STATEMENT, &sent, CheckMethod::Batch);
    assert_eq!(checked, [Some(shares[0].1.clone()), None]);
}

#[test]
fn aggregation_lists_exactly_the_forged_parts() {
    let schemes = deal(5);
    let parts = [(0, STATEMENT), (1, OTHER_STATEMENT), (2, STATEMENT)].map(|(index, statement)| Aggregate {
        signers: Bitmap::from_indices(7, [index]),
        signature: schemes[index as usize].sign_vote(&statement),
    });
    let aggregation = schemes[0].aggregate(&STATEMENT, &parts.each_ref());
    let aggregate = aggregation.aggregate.unwrap();
    assert_eq!((aggregation.invalid_parts, &aggregate.signers), (vec![1], &Bitmap::from_indices(7, [0, 2])));
    assert!(schemes[0].verify(&[Claim::Aggregate(&STATEMENT, &aggregate)]));
}
