//! Keeps the secrets of an endpoint's URL out of results and errors. Any part but the host may be one.

use reqwest::Url;

use super::Failure;

/// A path segment of this length may be an API key, and this many of its characters identify it in a text.
const KEY_PREFIX_LENGTH: usize = 8;

/// Omits all that may be a secret. A parser cannot tell where that is, since the URL is malformed.
pub(super) fn redact_invalid_url(text: &str) -> String {
    let scheme =
        ["http://", "https://"].into_iter().find(|scheme| text.starts_with(scheme)).unwrap_or_default();
    let (prefix, rest) = match text[scheme.len()..].rsplit_once('@') {
        Some((credentials, _)) if credentials.contains(['/', '\\', '?', '#']) => {
            return format!("{scheme}***");
        }
        Some((_, rest)) => ("***@", rest),
        None => ("", &text[scheme.len()..]),
    };
    match rest.find([':', '/', '\\', '?', '#']) {
        Some(host_length) => format!("{scheme}{prefix}{}***", &rest[..=host_length]),
        None => format!("{scheme}{prefix}{rest}"),
    }
}

/// Returns the origin of `url`. A path becomes `/***#INDEX`, which distinguishes the endpoints behind one proxy.
pub(super) fn redact_url(url: &Url, endpoint_index: usize) -> String {
    let origin = url.origin().ascii_serialization();
    if url.path().trim_matches('/').is_empty() { origin } else { format!("{origin}/***#{endpoint_index}") }
}

/// Removes an endpoint's path from its own text: the response to an unknown route repeats that path.
pub(super) struct PathFilter {
    patterns: Vec<String>,
}

impl PathFilter {
    pub fn new(url: &Url) -> Self {
        let path = url.path().trim_end_matches('/');
        let key_prefixes = path.split('/').filter_map(|segment| segment.get(..KEY_PREFIX_LENGTH));
        let patterns = key_prefixes.chain([path]).filter(|pattern| !pattern.is_empty());
        Self { patterns: patterns.map(str::to_owned).collect() }
    }

    pub fn redact_failure(&self, mut failure: Failure) -> Failure {
        if let Failure::Refused { message: text, .. } | Failure::Invalid(text) = &mut failure {
            let is_secret = |word: &str| self.patterns.iter().any(|pattern| word.contains(pattern));
            *text = Vec::from_iter(text.split(' ').map(|word| if is_secret(word) { "***" } else { word }))
                .join(" ");
        }
        failure
    }
}
