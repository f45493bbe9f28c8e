//! Refuses likely typing errors in new addresses and regions.
//!
//! A stored genesis is exempt: it may predate these checks, and its regions cannot be edited.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
};

use tiercert_types::rules::Check;

/// Checks that a `HOST:PORT` has a unicast IP address in standard notation, or a name that no resolver reads as a
/// number: `getaddrinfo` reads `127.0.0.010` as 127.0.0.8, and `0x7f.1` as 127.0.0.1.
pub(crate) fn check_new_address(address: &str) -> Check {
    let is_valid = match address.parse::<SocketAddr>().map(|address| address.ip().to_canonical()) {
        Ok(IpAddr::V4(ip)) => !ip.is_multicast() && !ip.is_broadcast() && ip.octets()[0] != 0,
        Ok(IpAddr::V6(ip)) => !ip.is_multicast(),
        Err(_) => address.split_once(':').is_some_and(|(host, _)| is_host_name(host)),
    };
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "the host of address {address:?} must be a name, or a unicast IP address in standard notation, \
             such as 192.0.2.10"
        )
    })
}

fn is_host_name(host: &str) -> bool {
    let host = host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase();
    let is_number = |label: &str| match label.strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|byte| byte.is_ascii_hexdigit()),
        None => label.bytes().all(|byte| byte.is_ascii_digit()),
    };
    !host.split('.').any(str::is_empty) && !host.rsplit('.').next().is_some_and(is_number)
}

/// Checks that no two `regions` differ only in letter case or separators.
pub(crate) fn check_region_spellings<'a>(regions: impl IntoIterator<Item = &'a str>) -> Check {
    let normalize_region = |region: &str| {
        let is_separator =
            |character: char| character.is_whitespace() || "-_.\u{200b}\u{feff}".contains(character);
        Vec::from_iter(region.split(is_separator).filter(|word| !word.is_empty())).join("-").to_lowercase()
    };
    find_variants(regions, normalize_region).map_or(Ok(()), |[first, second]| {
        Err(format!(
            "the regions {first:?} and {second:?} differ only in letter case or separators: use one spelling"
        ))
    })
}

/// Checks that no two `addresses` are different notations of one address.
pub(crate) fn check_address_spellings<'a>(addresses: impl IntoIterator<Item = &'a str>) -> Check {
    let normalize_address = |address: &str| match (address.parse::<SocketAddr>(), address.split_once(':')) {
        (Ok(address), _) => SocketAddr::new(address.ip().to_canonical(), address.port()).to_string(),
        (_, Some((host, port))) => {
            format!("{}:{}", host.trim_end_matches('.'), port.trim_start_matches(['+', '0'])).to_lowercase()
        }
        _ => address.to_owned(),
    };
    find_variants(addresses, normalize_address)
        .map_or(Ok(()), |[first, second]| Err(format!("{first:?} and {second:?} are the same address")))
}

/// Returns two different `texts` with the same normal form.
fn find_variants<'a>(
    texts: impl IntoIterator<Item = &'a str>,
    normalize_text: impl Fn(&str) -> String,
) -> Option<[&'a str; 2]> {
    let mut first_texts = HashMap::new();
    texts.into_iter().find_map(|text| {
        let first_text = *first_texts.entry(normalize_text(text)).or_insert(text);
        (first_text != text).then_some([first_text, text])
    })
}
