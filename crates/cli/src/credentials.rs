//! Keeps the passwords and paths of URLs out of error messages.

use std::env;

const PATH_DELIMITERS: [char; 3] = ['/', '?', '#'];

/// Replaces the credentials and the path of each command-line argument, and of any other URL, in `message`. A URL that is passed
/// without its option, or in the wrong position of a file, is repeated by code that does not know that it is one.
pub fn redact_credentials(mut message: String) -> String {
    for argument in env::args_os() {
        let argument = argument.to_string_lossy();
        let rest = argument.split_once("://").map_or(&*argument, |(_, rest)| rest);
        if let Some((authority, path)) = rest.split_once(PATH_DELIMITERS)
            && authority.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
            && !path.is_empty()
        {
            message = message.replace(rest, &format!("{authority}/***"));
        }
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
    message.split_inclusive(char::is_whitespace).map(|word| redact_path(&redact_after(word, "://"))).collect()
}

/// Replaces all that lies between the first `marker` and the last `@` of `text`.
fn redact_after(text: &str, marker: &str) -> String {
    let parts = text.split_once(marker).and_then(|(prefix, rest)| Some((prefix, rest.rsplit_once('@')?.1)));
    parts.map_or(text.to_owned(), |(prefix, host)| format!("{prefix}{marker}***@{host}"))
}

/// Replaces all that follows the host of an HTTP URL in `word`, except for the punctuation of the message.
fn redact_path(word: &str) -> String {
    let url = word.trim_end().trim_end_matches(['"', '\'', '`', ')', ':', ',', ';']);
    let parts = url.split_once("http://").or(url.split_once("https://"));
    match parts.and_then(|(_, rest)| rest.split_once(PATH_DELIMITERS)) {
        Some((_, path)) if !path.is_empty() && !path.starts_with("***") => {
            format!("{}***{}", &url[..url.len() - path.len()], &word[url.len()..])
        }
        _ => word.to_owned(),
    }
}
