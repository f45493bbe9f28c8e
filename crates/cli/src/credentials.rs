//! Keeps the passwords of URLs out of error messages.

use std::env;

/// Replaces the credentials of each command-line argument, and of any other URL, in `message`. A URL that is passed
/// without its option, or in the wrong position of a file, is repeated by code that does not know that it is one.
pub fn redact_credentials(mut message: String) -> String {
    for argument in env::args_os() {
        let argument = argument.to_string_lossy();
        let rest = argument.split_once("://").map_or(&*argument, |(_, rest)| rest);
        if let Some((_, password)) =
            rest.rsplit_once('@').and_then(|(credentials, _)| credentials.split_once(':'))
        {
            let escaped = format!("{password:?}");
            for spelling in [password, &escaped[1..escaped.len() - 1]] {
                message = message.replace(&format!(":{spelling}@"), ":***@");
            }
        }
    }
    // serde quotes an unexpected string whole, and a URL in it may have spaces, or no scheme.
    let message: String = message.split_inclusive('\n').map(|line| redact_after(line, "string \"")).collect();
    message.split_inclusive(char::is_whitespace).map(|word| redact_after(word, "://")).collect()
}

/// Replaces all that lies between the first `marker` and the last `@` of `text`.
fn redact_after(text: &str, marker: &str) -> String {
    let parts = text.split_once(marker).and_then(|(prefix, rest)| Some((prefix, rest.rsplit_once('@')?.1)));
    parts.map_or(text.to_owned(), |(prefix, host)| format!("{prefix}{marker}***@{host}"))
}
