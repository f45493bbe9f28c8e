//! Ed25519 verification that gives the same result for a signature alone and in any batch.
//!
//! Nodes form different batches, since their caches differ. The two checks agree only if both multiply the equation by
//! the cofactor, as RFC 8032 allows and ZIP 215 requires. `ed25519_dalek::verify_batch` does not. Unlike ZIP 215, this
//! refuses keys of small order, such as all zeros, for which anyone could sign.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use ed25519_dalek::Signature;
use sha2::{Digest, Sha512};

/// The claim `8 * (commitment + challenge * key - response * B) = 0`, where `B` is the base point.
pub(crate) struct Equation {
    key: EdwardsPoint,
    commitment: EdwardsPoint,
    challenge: Scalar,
    response: Scalar,
}

impl Equation {
    /// Returns `None` if `key_bytes` or `signature` is invalid for any message.
    pub fn parse(key_bytes: &[u8; 32], message: &[u8], signature: &Signature) -> Option<Self> {
        let digest =
            Sha512::new().chain_update(signature.r_bytes()).chain_update(key_bytes).chain_update(message);
        Some(Self {
            key: CompressedEdwardsY(*key_bytes).decompress().filter(|key| !key.is_small_order())?,
            commitment: CompressedEdwardsY(*signature.r_bytes()).decompress()?,
            challenge: Scalar::from_bytes_mod_order_wide(&digest.finalize().into()),
            response: Scalar::from_canonical_bytes(*signature.s_bytes()).into_option()?,
        })
    }

    pub fn verify(&self) -> bool {
        let product =
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&self.challenge, &self.key, &-self.response);
        (self.commitment + product).is_small_order()
    }
}

/// Returns whether all `equations` hold. Random weights of 128 bits keep the errors of false ones from cancelling.
pub(crate) fn verify_batch(equations: &[&Equation]) -> bool {
    if equations.len() <= 1 {
        return equations.iter().all(|equation| equation.verify());
    }
    let (mut scalars, mut points) = (vec![Scalar::ZERO], vec![&ED25519_BASEPOINT_POINT]);
    for equation in equations {
        let weight = Scalar::from(rand::random::<u128>());
        scalars[0] -= weight * equation.response;
        scalars.extend([weight, weight * equation.challenge]);
        points.extend([&equation.commitment, &equation.key]);
    }
    EdwardsPoint::vartime_multiscalar_mul(scalars, points).is_small_order()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    /// The key and the commitment each get a component of small order.
    fn create_equation(key_torsion: usize, commitment_torsion: usize) -> Equation {
        let [secret, nonce, challenge] = [(); 3].map(|()| Scalar::from_bytes_mod_order(rand::random()));
        Equation {
            key: EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_torsion],
            commitment: EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[commitment_torsion],
            challenge,
            response: nonce + challenge * secret,
        }
    }

    #[test]
    fn components_of_small_order_pass_alone_and_in_a_batch() {
        let equations = Vec::from_iter((0..64).map(|index| create_equation(index / 8, index % 8)));
        for pair in equations.windows(2) {
            assert!(pair[0].verify() && verify_batch(&[&pair[0], &pair[1]]));
        }
    }

    #[test]
    fn opposite_errors_do_not_cancel_in_a_batch() {
        let (mut first, mut second) = (create_equation(0, 0), create_equation(0, 0));
        first.response += Scalar::ONE;
        second.response -= Scalar::ONE;
        assert!(!first.verify() && !second.verify() && !verify_batch(&[&first, &second]));
    }

    #[test]
    fn response_above_the_group_order_is_refused() {
        let (point, max_response) = (ED25519_BASEPOINT_POINT.compress().0, (-Scalar::ONE).to_bytes());
        let mut order = max_response;
        order[0] += 1;
        let parse = |response| Equation::parse(&point, b"", &Signature::from_components(point, response));
        assert!(parse(max_response).is_some() && parse(order).is_none());
    }
}
