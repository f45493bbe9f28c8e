//! Aggregate and threshold BLS signatures, and certificate verification.
//!
//! The curve is BLS12-381, with signatures in G1 and keys in G2. Clients need only [`Verifier`] or
//! [`GroupVerifier`]. A validator uses [`BlsScheme`] through the [`Scheme`] trait.

mod aggregation;
mod bls_scheme;
mod bulk;
mod calibration;
mod curve;
mod dealer;
mod error;
#[cfg_attr(not(target_arch = "x86_64"), path = "ifma/unsupported.rs")]
mod ifma;
mod lagrange;
mod message;
mod pairing;
mod parallel;
mod possession;
mod scheme;
mod search;
mod secret;
mod share_check;
#[cfg(feature = "testing")]
pub mod testing;
mod verifier;
mod vote_keys;

pub use bls_scheme::BlsScheme;
pub use calibration::{Calibration, calibrate, get_thread_cpu_time, measure_share_cost};
pub use dealer::{Dealing, MAX_SHARE_WIDTH, deal, deal_from_seed};
pub use error::{Error, VerifyError};
pub use possession::verify_possession;
pub use scheme::{Aggregation, CheckMethod, CheckedShare, Claim, Scheme, Share};
pub use search::SearchMethod;
pub use secret::{ShareSecret, TransportSecret, VoteSecret};
pub use verifier::{GroupVerifier, Verifier};
