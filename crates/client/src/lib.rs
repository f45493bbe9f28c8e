//! A client that trusts the genesis and no endpoint.
//!
//! Everything that [`Client`] returns, except a validator's status, has been verified. A faulty endpoint
//! costs time, never a wrong answer. Without the default feature `http`, only the verifiers remain, and
//! they need no async runtime.

mod cache;
#[cfg(feature = "http")]
mod http;
#[cfg(feature = "testing")]
pub mod testing;

pub use cache::{CachingVerifier, ProofError};
#[cfg(feature = "http")]
pub use http::*;
pub use tiercert_crypto::{GroupVerifier, Verifier, VerifyError};
pub use tiercert_types::{Finality, Genesis, Hash, Header, Height, Level, Transaction, TransactionProof};
