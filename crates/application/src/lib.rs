//! Executes final blocks in an ABCI 2.0 (CometBFT 0.38) application.
//!
//! A validator or follower implements [`Node`], starts an [`Application`], and reports its [`Progress`]. The
//! application's thread reads the blocks at its own pace, so a slow, dead or diverging application delays no caller.
//!
//! The rules, which the code and the tests cite:
//!
//! 1. A FinalizeBlock request depends only on the block and the genesis.
//! 2. No application process gets FinalizeBlock twice for one height.
//! 3. Results are durable before Commit, and are offered for a vote only after it.
//! 4. No CheckTx is in flight during Commit, and every recheck precedes the next new check.
//! 5. Execution stops at a result that differs from the certified one, and no such result is served.
//! 6. A rejection is reported only if the check state had every block that could be final when the request arrived, and
//!    no transaction that the pool had refused by then.

#![deny(unsafe_code)]

pub mod abci;
mod block;
mod calls;
mod check_queue;
mod checks;
mod error;
mod executor;
mod genesis;
mod handle;
mod handshake;
mod interface;
mod mempool;
mod process;
mod request;
mod restore;
mod results_log;
mod shared;
mod status;
mod supervisor;
#[cfg(feature = "testing")]
pub mod testing;

pub use error::{CheckError, RequestError, ResultsError};
pub use genesis::{ApplicationGenesis, GenesisError};
pub use handle::{Application, CertifiedResults};
pub use interface::{
    ApplicationBlock, Node, Options, Origin, Progress, ReadError, STRICT_TOKEN, SenderId, is_strict_batch,
};
pub use process::{ApplicationCommand, CommandError, Confinement};
pub use request::SubmissionResult;
pub use restore::{RestoreError, Restorer};
pub use status::{ExecutionCost, Status};
pub use tiercert_types::ApplicationState;
