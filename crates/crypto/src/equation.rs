//! Signature equations, and their verification with the pairing of `blst`.

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine};
use group::CurveAffine;

use crate::curve::Scalars;

/// The equation `e(signature, generator) = e(message, key)`. `signature` has passed the subgroup check, and no
/// point is the identity.
#[derive(Clone, Copy)]
pub struct Equation {
    pub signature: G1Affine,
    pub message: G1Affine,
    pub key: G2Affine,
}

/// Returns pairs of finite points, the product of whose pairings is one only if all `equations` hold. All equations
/// but the first get a fresh 128-bit weight, so errors cannot cancel. `multiply` returns each point times its scalar.
pub fn fold_equations(
    equations: &[Equation],
    multiply: impl FnOnce(&[G1Affine], &Scalars) -> Vec<G1Projective>,
) -> Vec<(G1Affine, G2Affine)> {
    let Some((first, others)) = equations.split_first() else { return Vec::new() };
    let points: Vec<_> = others.iter().flat_map(|equation| [equation.signature, equation.message]).collect();
    let weights = Scalars::from_coefficients(others.iter().flat_map(|_| [rand::random(); 2]));
    let mut signature = G1Projective::from(first.signature);
    let mut pairs = vec![(first.message, first.key)];
    for (equation, weighted) in others.iter().zip(multiply(&points, &weights).chunks(2)) {
        signature += weighted[0];
        pairs.push((weighted[1].into(), equation.key));
    }
    pairs.push((signature.into(), -G2Affine::generator()));
    pairs.retain(|(point, _)| (!point.is_identity()).into());
    pairs
}

/// Whether all `equations` hold, by one Miller loop and one final exponentiation.
pub fn verify_equations(equations: &[Equation]) -> bool {
    let pairs = fold_equations(equations, |points, weights| weights.multiply_each(points));
    let (points, keys): (Vec<_>, Vec<_>) =
        pairs.iter().map(|(point, key)| (*point.as_ref(), *key.as_ref())).unzip();
    pairs.is_empty() || blst_fp12::miller_loop_n(&keys, &points).final_exp() == blst_fp12::default()
}
