//! Aggregate and threshold BLS signatures, and certificate verification.
//!
//! The curve is BLS12-381, with signatures in G1 and keys in G2. Clients need only [`Verifier`] or
//! [`GroupVerifier`]. A validator uses [`BlsScheme`] through the [`Scheme`] trait.
//!
//! Keys, signing, dealing and the verifiers run on `blst` alone. The vector arithmetic is private to `bls_scheme`,
//! and the scalar of a key is private to `secret`.

mod bls_scheme;
mod calibration;
mod curve;
mod dealer;
mod epoch_keys;
mod equation;
mod erasure;
mod error;
mod lagrange;
mod message;
mod parallel;
mod polynomial;
mod possession;
mod scheme;
mod secret;
mod serial;
#[cfg(feature = "testing")]
pub mod testing;
mod verifier;
mod vote_keys;

pub use bls_scheme::{BlsScheme, SearchMethod};
pub use calibration::{
    Calibration, calibrate, estimate_share_width, get_thread_cpu_time, measure_share_cost, select_width,
};
pub use dealer::{Dealing, deal, deal_from_seed};
pub use erasure::run_and_erase_stack;
pub use error::{Error, VerifyError};
pub use possession::{find_invalid_keys, verify_possession};
pub use scheme::{Aggregation, CheckMethod, CheckedShare, Claim, Hint, Scheme, Share};
pub use secret::{ShareSecret, TransportSecret, VoteSecret, ceremony};
pub use tiercert_types::rules::MAX_SHARE_WIDTH;
pub use verifier::{GroupVerifier, ResultVerifier, Verifier};
