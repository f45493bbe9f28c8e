//! The exit status: 0 for success, 1 for a failure or a broken promise, 2 for wrong usage or bad input.

use std::{io::Write, process::ExitCode};

use crate::{
    credentials::redact_credentials,
    output::OutputClosed,
    stdio::{lock_stderr, write_stdout},
};

/// An error in the user's arguments or files. It yields exit status 2, with any context added around it.
#[derive(Debug)]
pub struct BadInput(anyhow::Error);

impl BadInput {
    /// Marks `error` as bad input, as in `read_genesis(path).map_err(BadInput::wrap)?`.
    pub fn wrap(error: impl Into<anyhow::Error>) -> anyhow::Error {
        Self(error.into()).into()
    }
}

impl std::fmt::Display for BadInput {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:#}", self.0)
    }
}

impl std::error::Error for BadInput {}

/// Prints the help, the version or a usage error, and exits.
pub fn report_usage(error: clap::Error) -> ! {
    let message = redact_credentials(error.to_string());
    let _ =
        if error.use_stderr() { lock_stderr().write_all(message.as_bytes()) } else { write_stdout(&message) };
    std::process::exit(error.exit_code())
}

/// Prints the error of a command, if any, to standard error and returns the exit status.
pub fn report_result(result: anyhow::Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    if error.chain().any(|cause| cause.is::<OutputClosed>()) {
        return ExitCode::SUCCESS;
    }
    // If standard error is closed too, the exit status is the only report.
    let _ = writeln!(lock_stderr(), "error: {}", redact_credentials(format!("{error:#}")));
    ExitCode::from(if error.chain().any(is_bad_input) { 2 } else { 1 })
}

fn is_bad_input(cause: &(dyn std::error::Error + 'static)) -> bool {
    use tiercert_storage::Error::{
        ForeignFloorFile, NewerFormat, WrongChain, WrongFloorFileOwner, WrongValidator,
    };
    cause.is::<BadInput>()
        || cause.downcast_ref().is_some_and(tiercert_config::Error::is_bad_input)
        || cause.downcast_ref().is_some_and(tiercert_devnet::Error::is_bad_input)
        || matches!(cause.downcast_ref(), Some(tiercert_client::Error::InvalidEndpoint { .. }))
        || matches!(
            cause.downcast_ref(),
            Some(
                WrongChain { .. }
                    | WrongValidator { .. }
                    | NewerFormat { .. }
                    | ForeignFloorFile { .. }
                    | WrongFloorFileOwner { .. }
            )
        )
}
