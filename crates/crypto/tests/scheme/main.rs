//! The behaviour of `BlsScheme` on valid and invalid input. Tests named `required_*` carry a safety promise.

mod answers;
mod hints;
mod keys;
#[path = "../support/linkage.rs"]
mod linkage;
mod malformed;
mod merge;
mod shares;
mod votes;

use blstrs::{G1Affine, G1Projective, Scalar};
use group::Group;
use tiercert_crypto::{Claim, Scheme, Verifier, testing::TestChain};
use tiercert_types::{ByteArray, Height, Signature, Statement, ValidatorIndex};

const COMMIT: Statement = Statement::Commit { height: Height(5), block_hash: ByteArray([7; 32]) };
const EARLIER_COMMIT: Statement = Statement::Commit { height: Height(4), block_hash: ByteArray([6; 32]) };

fn decode_point(signature: &Signature) -> G1Projective {
    G1Affine::from_compressed_unchecked(&signature.0).unwrap().into()
}

fn encode_point(point: G1Projective) -> Signature {
    ByteArray(point.to_compressed())
}

fn add_error(signature: &mut Signature, error: G1Projective) {
    *signature = encode_point(decode_point(signature) + error);
}

/// Returns `factor` times a fixed point of the subgroup, so that errors can be made to cancel.
fn create_error(factor: i64) -> G1Projective {
    let error = G1Projective::generator() * Scalar::from(factor.unsigned_abs());
    if factor < 0 { -error } else { error }
}

/// Returns (0, 2), which has order 3.
fn create_small_order_point() -> G1Projective {
    let one = G1Projective::generator().z();
    let point = G1Projective::from_raw_unchecked(G1Projective::identity().z(), one + one, one);
    assert!(bool::from(point.is_on_curve() & (point.double() + point).is_identity()));
    point
}

/// The identity, a missing compression flag, an abscissa above the modulus, and one with no point.
fn create_malformed_signatures() -> [Signature; 4] {
    let mut not_on_curve = ByteArray([0; 48]);
    (not_on_curve.0[0], not_on_curve.0[47]) = (0x80, 1);
    [encode_point(G1Projective::identity()), ByteArray([0; 48]), ByteArray([0x9f; 48]), not_on_curve]
}

/// Returns the verdict on `claims`, after asserting that a validator and a client agree on it.
fn verify_claims(chain: &TestChain, claims: &[Claim<'_>]) -> bool {
    let is_valid = chain.get_scheme(ValidatorIndex(0)).verify(claims);
    assert_eq!(Verifier::new(&chain.genesis).unwrap().verify_claims(claims), is_valid, "{claims:?}");
    is_valid
}

/// The control of `tests/blst_only.rs`.
#[test]
fn the_checks_of_a_validator_link_the_vector_arithmetic() {
    assert_eq!(linkage::is_ifma_linked(), cfg!(target_arch = "x86_64"));
}

/// Runs the other tests again, with the environment `variable` set.
fn run_tests_with(variable: &str) {
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    let output = command.env(variable, "1").args(["--skip", "all_tests_also_pass"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn all_tests_also_pass_without_vector_instructions() {
    run_tests_with(&linkage::get_ifma_variable());
}

#[test]
fn all_tests_also_pass_with_avx2_only() {
    run_tests_with("TIERCERT_AVX2_ONLY");
}
