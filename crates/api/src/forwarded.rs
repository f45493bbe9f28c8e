//! The address of the client behind a reverse proxy or a follower.

use std::net::IpAddr;

use axum::http::HeaderMap;

pub(crate) fn is_trusted(address: IpAddr, trusted_proxies: &[IpAddr]) -> bool {
    trusted_proxies.iter().any(|proxy| proxy.to_canonical() == address.to_canonical())
}

/// Reads `X-Forwarded-For`, or without that header `Forwarded` (RFC 7239), from the right and past `trusted_proxies`.
pub(crate) fn find_forwarded_address(headers: &HeaderMap, trusted_proxies: &[IpAddr]) -> Option<IpAddr> {
    let (name, parse_entry): (_, fn(&str) -> Option<IpAddr>) = match headers.contains_key("x-forwarded-for") {
        true => ("x-forwarded-for", parse_address),
        false => ("forwarded", parse_forwarded_entry),
    };
    // Each proxy appends its entry, so the client controls every byte before that of the first trusted one.
    let entries =
        headers.get_all(name).iter().rev().flat_map(|value| value.as_bytes().rsplit(|&byte| byte == b','));
    let mut client_address = None;
    for address in entries.map_while(|entry| parse_entry(str::from_utf8(entry.trim_ascii()).ok()?)) {
        client_address = Some(address);
        if !is_trusted(address, trusted_proxies) {
            break;
        }
    }
    client_address
}

fn parse_forwarded_entry(entry: &str) -> Option<IpAddr> {
    let mut parameters = entry.split(';').filter_map(|pair| pair.split_once('='));
    let (_, value) = parameters.find(|(name, _)| name.trim().eq_ignore_ascii_case("for"))?;
    parse_address(value.trim().trim_matches('"'))
}

/// Accepts `IP`, `IPV4:PORT`, `[IPV6]` and `[IPV6]:PORT`.
fn parse_address(text: &str) -> Option<IpAddr> {
    match text.strip_prefix('[') {
        Some(rest) => rest.split_once(']')?.0.parse().ok(),
        None => text.parse().ok().or_else(|| text.split_once(':')?.0.parse().ok()),
    }
}
