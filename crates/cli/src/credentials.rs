//! Keeps the passwords of URLs out of error messages.

use std::env;

/// Replaces the credentials of each command-line argument in `message`. A URL that is passed without its option,
/// or in place of a file name, is repeated in errors by code that does not know that it is one.
pub fn redact_credentials(mut message: String) -> String {
    for argument in env::args_os() {
        let argument = argument.to_string_lossy();
        let rest = argument.split_once("://").map_or(&*argument, |(_, rest)| rest);
        if let Some((_, password)) =
            rest.rsplit_once('@').and_then(|(credentials, _)| credentials.split_once(':'))
        {
            message = message.replace(&format!(":{password}@"), ":***@");
        }
    }
    message
}
