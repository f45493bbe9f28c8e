//! The properties that need access to scalars and points. `tiercert-dkg` tests whole ceremonies.

use std::collections::BTreeMap;

use blstrs::{G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group;
use tiercert_types::{ByteArray, Hash, ValidatorIndex, get_threshold};

use super::{
    defects::find_torsion_point,
    proof::{Relation, create_proof, verify_proof},
    *,
};
use crate::{VoteSecret, curve::decode_key, deal_from_seed};

const OLD: Sharing = Sharing { validator_count: 4, share_width: 2 };
const NEW: Sharing = Sharing { validator_count: 7, share_width: 3 };
const LAYOUT: Layout = Layout { old: Some(OLD), new: NEW };

/// The first four of the seven new validators are the old set.
struct Fixture {
    secrets: Vec<DecryptionSecret>,
    receivers: Vec<Receiver>,
}

impl Fixture {
    fn new() -> Self {
        let create_validator = |index: ValidatorIndex| {
            let vote_secret = VoteSecret::from_seed(&[index.0 as u8; 32]);
            let key = vote_secret.get_encryption_key();
            let indices = LAYOUT.list_indices((index.0 < 4).then_some(index), Some(index));
            (vote_secret.find_decryption_secret(&key).unwrap(), Receiver { key, indices })
        };
        let (secrets, receivers) = ValidatorIndex::iter_all(7).map(create_validator).unzip();
        Self { secrets, receivers }
    }

    fn get_request(&self, dealer: u8) -> DealingRequest<'_> {
        DealingRequest { context: ByteArray([dealer; 32]), layout: LAYOUT, receivers: &self.receivers }
    }

    fn select_evaluations(&self, receiver: usize, bytes: &[u8]) -> Vec<Evaluation> {
        let indices = self.receivers[receiver].indices.iter();
        indices.map(|&index| Evaluation { index, bytes: bytes.as_chunks().0[index] }).collect()
    }
}

fn sum_dealing(request: DealingRequest<'_>, (keys, bytes): &(DealingKeys, Vec<u8>)) -> CommitmentSum {
    let mut sum = CommitmentSum::new(LAYOUT);
    sum.add_dealing(&Commitments::decode(&keys.verify_proofs(request.context).unwrap(), bytes).unwrap());
    sum
}

#[test]
fn the_keys_of_a_dealing_serve_no_other_context() {
    let fixture = Fixture::new();
    let [first, second] = [0, 1].map(|dealer| fixture.get_request(dealer).create_dealing(None).unwrap().0);
    let context = fixture.get_request(1).context;
    assert!(second.verify_proofs(context).is_some());
    let DealingKeys { constant, constant_proof, ephemeral_key, ephemeral_proof } = first;
    assert!(DealingKeys { constant, constant_proof, ..second }.verify_proofs(context).is_none());
    assert!(DealingKeys { ephemeral_key, ephemeral_proof, ..second }.verify_proofs(context).is_none());
}

#[test]
fn an_ephemeral_key_outside_the_subgroup_is_refused_despite_a_valid_proof() {
    let fixture = Fixture::new();
    let (request, torsion_point) = (fixture.get_request(0), find_torsion_point());
    let context = Hash::compute(&[b"tiercert/v1/ceremony/ephemeral", &request.context.0]);
    let forge_proof = |secret: u64| {
        let key = G2Affine::from(G2Projective::generator() * Scalar::from(secret) + torsion_point);
        let proof = create_proof(&secret.into(), &context, &[Relation::for_key(key)]);
        verify_proof(&proof, &context, &[Relation::for_key(key)])
            .then(|| (ByteArray(key.to_compressed()), proof))
    };
    let mut keys = request.create_dealing(None).unwrap().0;
    (keys.ephemeral_key, keys.ephemeral_proof) = (1..10_000).find_map(forge_proof).unwrap();
    assert!(keys.verify_proofs(request.context).is_none());
}

#[test]
fn a_ciphertext_opens_only_for_its_receiver_and_at_its_index() {
    let fixture = Fixture::new();
    let request = fixture.get_request(0);
    let (keys, bytes) = request.create_dealing(None).unwrap();
    let (keys, mut evaluations) =
        (keys.verify_proofs(request.context).unwrap(), fixture.select_evaluations(1, &bytes));
    assert!(keys.decrypt_values(&fixture.secrets[1], &evaluations).is_ok());
    assert!(keys.decrypt_values(&fixture.secrets[2], &evaluations).is_err());
    evaluations[0].index += 1;
    assert!(keys.decrypt_values(&fixture.secrets[1], &evaluations).is_err());
}

#[test]
fn a_commitment_outside_the_subgroup_fails_under_every_challenge() {
    let fixture = Fixture::new();
    let request = fixture.get_request(0);
    let sum = sum_dealing(request, &request.create_faulty_dealing(Defect::OutsideSubgroup { index: 20 }));
    assert!(
        (0..2000u32).all(|number| sum.check_polynomials(&Hash::compute(&[&number.to_be_bytes()])).is_none())
    );
}

#[test]
fn the_degree_check_accepts_exactly_the_degree_of_each_sharing() {
    let fixture = Fixture::new();
    let request = fixture.get_request(0);
    for (offset, sharing) in [(0, OLD), (OLD.count_evaluations(), NEW)] {
        let max_degree = sharing.count_coefficients() as u64 - 1;
        for (degree, is_valid) in [(0, false), (1, true), (max_degree, true), (max_degree + 1, false)] {
            let mut plaintext = request.draw_plaintext(None);
            for (value, x) in plaintext.values[offset..][..sharing.count_evaluations()].iter_mut().zip(1u64..)
            {
                value.0 += Scalar::from(x).pow_vartime([degree]);
            }
            let sum = sum_dealing(request, &request.encrypt_plaintext(&plaintext).unwrap());
            assert_eq!(
                sum.check_polynomials(&request.context).is_some(),
                is_valid,
                "{sharing:?}, degree {degree}"
            );
        }
    }
}

#[test]
fn no_key_is_the_identity() {
    let old_group_key = deal_from_seed(4, 2, &[0; 32]).group_key;
    let empty_sum = CommitmentSum::new(Layout { old: None, new: NEW });
    assert!(empty_sum.check_polynomials(&Hash::default()).unwrap().derive_keys(&old_group_key).is_none());

    // A dealer adds x times the group key to B(x) = r, so that the share key at x = 1 is the identity.
    let fixture = Fixture::new();
    let request = fixture.get_request(0);
    let (keys, mut bytes) = request.create_dealing(None).unwrap();
    let mut point = G2Projective::from(decode_key(&keys.constant).unwrap());
    for evaluation in &mut bytes.as_chunks_mut::<EVALUATION_BYTES>().0[OLD.count_evaluations()..] {
        point += decode_key(&old_group_key).unwrap();
        evaluation[..192].copy_from_slice(&point.to_uncompressed());
    }
    let sum = sum_dealing(request, &(keys, bytes)).check_polynomials(&request.context).unwrap();
    assert!(sum.derive_keys(&old_group_key).is_none());
}

/// Whether the last column of `rows` is a linear combination of the others.
fn is_last_column_determined(mut rows: Vec<Vec<Scalar>>) -> bool {
    let last_column = rows[0].len() - 1;
    for column in 0..last_column {
        let Some(position) = rows.iter().position(|row| row[column] != Scalar::ZERO) else { continue };
        let pivot = rows.swap_remove(position);
        let inverse = pivot[column].invert().unwrap();
        for row in &mut rows {
            let factor = row[column] * inverse;
            row.iter_mut().zip(&pivot).for_each(|(value, pivot_value)| *value -= factor * pivot_value);
        }
    }
    assert!(!rows.is_empty(), "the test needs more samples than columns");
    rows.iter().all(|row| row[last_column] == Scalar::ZERO)
}

/// The scalars of one resharing by a single correct dealer. Each list is indexed by validator.
struct Sample {
    group_secret: Scalar,
    masks: Vec<Vec<Scalar>>,
    old_shares: Vec<Vec<Scalar>>,
    new_shares: Vec<Vec<Scalar>>,
}

fn draw_sample(fixture: &Fixture, seed: u8) -> Sample {
    let (old, request) = (deal_from_seed(4, 2, &[seed; 32]), fixture.get_request(seed));
    let dealing = request.create_dealing(None).unwrap();
    let sum = sum_dealing(request, &dealing).check_polynomials(&request.context).unwrap();
    let keys = dealing.0.verify_proofs(request.context).unwrap();
    let decrypt_values =
        |index| keys.decrypt_values(&fixture.secrets[index], &fixture.select_evaluations(index, &dealing.1));
    let values = Vec::from_iter((0..7).map(|index: usize| decrypt_values(index).unwrap()));
    let create_mask = |index| (index, sum.create_mask(index, &old.share_secrets[index], &[&values[index]]));
    let masks = BTreeMap::from_iter(ValidatorIndex::iter_all(4).map(create_mask));
    let masked_secret = Some(sum.combine_masks(&old.group_key, &masks).unwrap());
    let expose_share =
        |share: &crate::ShareSecret| Vec::from_iter(share.0.iter().map(|point| point.to_scalar()));
    let derive_share = |index| expose_share(&sum.derive_share(index, masked_secret, &[&values[index]]));
    let old_shares = Vec::from_iter(old.share_secrets.iter().map(expose_share));
    let weights = crate::lagrange::Interpolator::new(4, 2)
        .compute_coefficients(&tiercert_types::Bitmap::full(4), ValidatorIndex::iter_all(4));
    let decode_mask =
        |mask: &Mask| Vec::from_iter(mask.0.iter().map(|value| proof::decode_scalar(&value.0).unwrap()));
    Sample {
        group_secret: old_shares.iter().flatten().zip(weights).map(|(value, weight)| value * weight).sum(),
        masks: masks.values().map(decode_mask).collect(),
        new_shares: ValidatorIndex::iter_all(7).map(derive_share).collect(),
        old_shares,
    }
}

/// All scalars are linear in uniform coefficients, so a secret that is no linear function of them is independent
/// of them. A coalition's values of A and B follow from its shares and the masks.
#[test]
fn all_masks_and_any_mix_of_shares_below_both_thresholds_leave_the_group_secret_undetermined() {
    let fixture = Fixture::new();
    let samples = Vec::from_iter((0..40).map(|seed| draw_sample(&fixture, seed)));
    let select_shares = |shares: &[Vec<Scalar>], set: u32| {
        Vec::from_iter(
            (0..shares.len()).filter(|index| set >> index & 1 == 1).flat_map(|index| shares[index].clone()),
        )
    };
    // A subset of a coalition knows less than the coalition.
    let list_sets =
        |count: usize, size: usize| (0..1u32 << count).filter(move |set| set.count_ones() as usize == size);
    let (old_threshold, new_threshold) = (get_threshold(4), get_threshold(7));
    for (old_count, new_count, is_determined) in
        [(old_threshold - 1, new_threshold - 1, false), (old_threshold, 0, true), (0, new_threshold, true)]
    {
        for (old_set, new_set) in
            list_sets(4, old_count).flat_map(|old| list_sets(7, new_count).map(move |new| (old, new)))
        {
            let build_row = |sample: &Sample| {
                let [old, new] =
                    [select_shares(&sample.old_shares, old_set), select_shares(&sample.new_shares, new_set)];
                [sample.masks.concat(), old, new, vec![sample.group_secret]].concat()
            };
            let rows = samples.iter().map(build_row).collect();
            assert_eq!(is_last_column_determined(rows), is_determined, "sets {old_set:b} and {new_set:b}");
        }
    }
}
