//! A transaction on its way from a client's request to a node's pool.

use crate::{Hash, Refusal, Transaction};

/// A transaction whose size and expiry have been checked.
#[derive(Clone, Debug)]
pub struct Submission {
    pub id: Hash,
    pub transaction: Transaction,
    /// From CheckTx, or 0 without it.
    pub gas_wanted: u64,
}

/// The pool's answer to one [`Submission`].
///
/// The pool holds a transaction that is not refused until it is final, has expired or fails a recheck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Accepted,
    /// This submission has neither added the transaction to the pool nor passed it on to anybody, and never will.
    Refused(Refusal),
    /// Another node may have the transaction, but none has confirmed that.
    Unknown,
}

impl From<Result<(), Refusal>> for Outcome {
    fn from(admission: Result<(), Refusal>) -> Self {
        admission.map_or_else(Self::Refused, |()| Self::Accepted)
    }
}
