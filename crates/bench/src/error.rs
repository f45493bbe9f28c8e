//! The error that the command reports as bad input.

/// An error whose cause is in the user's arguments or files.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InputError(pub(crate) String);
