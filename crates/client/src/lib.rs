//! A client that trusts the genesis and no endpoint.
//!
//! Everything that [`Client`] returns, except a validator's status, has been verified. A faulty endpoint
//! costs time, never a wrong answer. Without the default feature `http`, only the verifiers remain, and
//! they need no async runtime.
//!
//! ```no_run
//! use tiercert_client::{Client, Genesis, Level, Options, Start, create_transaction};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let genesis: Genesis = serde_json::from_slice(&std::fs::read("genesis.json")?)?;
//! let client = Client::new(genesis, ["127.0.0.1:8000", "127.0.0.1:8001"], Options::default())?;
//!
//! let transaction = create_transaction("payment 1", client.get_default_lifetime());
//! let proof = client.submit_and_wait(&transaction, Level::Full, None).await?.value;
//!
//! let mut follower = client.follow(Level::Saved, Start::Height(proof.finality.header.height));
//! loop {
//!     let finality = follower.next_finality().await?.value;
//!     let block = client.get_block(&finality).await?.value;
//!     println!("height {}: {} transactions", block.header.height, block.transactions.len());
//! }
//! # }
//! ```

#![forbid(unsafe_code)]

mod cache;
#[cfg(feature = "http")]
mod http;
#[cfg(feature = "testing")]
pub mod testing;

pub use cache::{CachingVerifier, ProofError};
#[cfg(feature = "http")]
pub use http::*;
pub use tiercert_crypto::{GroupVerifier, ResultVerifier, Verifier, VerifyError};
pub use tiercert_types::{
    Epoch, EpochProof, ExecutionProof, Finality, Genesis, GenesisCoverage, Hash, Header, Level, Query,
    QueryResponse, ResultProof, SUCCESS_CODE, Transaction, TransactionProof,
};

/// The position of a block in the chain. The first block has height 1.
pub type Height = u64;
