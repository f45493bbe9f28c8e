//! The address of the client behind a reverse proxy.

use std::net::IpAddr;

use axum::http::HeaderMap;

/// Reads `X-Forwarded-For`, or without that header `Forwarded` (RFC 7239).
pub(crate) fn find_forwarded_address(headers: &HeaderMap) -> Option<IpAddr> {
    if headers.contains_key("x-forwarded-for") {
        return parse_address(get_last_entry(headers, "x-forwarded-for")?);
    }
    let mut parameters =
        get_last_entry(headers, "forwarded")?.split(';').filter_map(|pair| pair.split_once('='));
    let (_, value) = parameters.find(|(name, _)| name.trim().eq_ignore_ascii_case("for"))?;
    parse_address(value.trim().trim_matches('"'))
}

/// The proxy appends its entry, so the client controls every byte before the last comma.
fn get_last_entry<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    let entry = headers.get_all(name).iter().next_back()?.as_bytes().rsplit(|&byte| byte == b',').next()?;
    str::from_utf8(entry.trim_ascii()).ok()
}

/// Accepts `IP`, `IPV4:PORT`, `[IPV6]` and `[IPV6]:PORT`.
fn parse_address(text: &str) -> Option<IpAddr> {
    match text.strip_prefix('[') {
        Some(rest) => rest.split_once(']')?.0.parse().ok(),
        None => text.parse().ok().or_else(|| text.split_once(':')?.0.parse().ok()),
    }
}
