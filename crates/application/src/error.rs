//! The failures of an application, and the errors that callers get.

use std::{io, time::Duration};

use tiercert_types::{Execution, MAX_APP_HASH_BYTES};

use crate::{abci::ProtocolError, interface::ReadError, process::ProcessError};

/// It ends the connections to an application.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Process(#[from] ProcessError),
    #[error("{call} failed: {cause}")]
    Protocol { call: &'static str, cause: ProtocolError },
    #[error("{call} has no response after {timeout:?}")]
    Timeout { call: &'static str, timeout: Duration },
    #[error(
        "Info returned last_block_height {height}, expected 0 or at least initial_height {initial_height} less one"
    )]
    InvalidHeight { height: i64, initial_height: u64 },
    #[error("FinalizeBlock returned {actual} results, expected {expected}")]
    ResultCount { expected: usize, actual: usize },
    #[error("FinalizeBlock returned an app_hash of {0} bytes, above the limit of {MAX_APP_HASH_BYTES}")]
    OversizedAppHash(usize),
    #[error("cannot use the results log: {0}")]
    ResultsLog(io::Error),
    #[error(
        "the block of app_height {0} is pruned: restore the application's state with `tiercert sync-state`"
    )]
    Pruned(u64),
    #[error(
        "the application diverged at app_height {app_height}: its {field} is {actual}, and the certified one is \
         {certified}. Restore the application's state, and keep the node's data directory"
    )]
    Diverged { app_height: u64, field: &'static str, actual: String, certified: String },
}

impl Failure {
    pub fn describe_call(call: &'static str) -> impl Fn(ProtocolError) -> Self {
        move |cause| Self::Protocol { call, cause }
    }

    pub fn reject_response(call: &'static str) -> Self {
        Self::Protocol { call, cause: ProtocolError::UnexpectedResponse }
    }

    /// Whether only another state of the application can end the failure.
    pub fn needs_restore(&self) -> bool {
        matches!(self, Self::Pruned(_) | Self::Diverged { .. })
    }
}

fn compare_field(
    app_height: u64,
    field: &'static str,
    actual: &[u8],
    certified: &[u8],
) -> Result<(), Failure> {
    if actual == certified {
        return Ok(());
    }
    let [actual, certified] =
        [actual, certified].map(|bytes| const_hex::encode(&bytes[..bytes.len().min(MAX_APP_HASH_BYTES)]));
    Err(Failure::Diverged { app_height, field, actual, certified })
}

pub(crate) fn compare_app_hash(app_hash: &[u8], certified: &Execution) -> Result<(), Failure> {
    compare_field(certified.app_height, "app_hash", app_hash, &certified.app_hash)
}

/// Rule 5. The other fields of an execution follow from its block.
pub(crate) fn compare_execution(actual: &Execution, certified: &Execution) -> Result<(), Failure> {
    compare_app_hash(&actual.app_hash, certified)?;
    compare_field(certified.app_height, "results_root", &actual.results_root.0, &certified.results_root.0)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("the application is not ready")]
    NotReady,
    #[error("too many requests are waiting for the application")]
    Overloaded,
    #[error("the application answered for height {0}, which no block can certify")]
    UnprovableHeight(i64),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckError {
    #[error(transparent)]
    Request(#[from] RequestError),
    /// It proves nothing: another node may accept the transaction.
    #[error("the application rejected the transaction with code {code}: {log}")]
    Rejected { code: u32, codespace: String, log: String },
    #[error("gas_wanted is {gas_wanted}, expected 0 to max_block_gas, {max_block_gas}")]
    TooMuchGas { gas_wanted: i64, max_block_gas: u64 },
}

#[derive(Debug, thiserror::Error)]
pub enum ResultsError {
    #[error("the results are not certified yet")]
    Uncertified,
    /// The node has not executed the block, has lost the results, or has other results than the certified ones.
    #[error("this node does not have the certified results yet: retry, or ask another node")]
    Missing,
    #[error("the results do not match the certified results_root")]
    Mismatch,
    #[error(transparent)]
    Block(#[from] ReadError),
    #[error("cannot use the results log: {0}")]
    Io(#[from] io::Error),
}
