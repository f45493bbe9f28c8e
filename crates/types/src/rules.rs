//! The limits of a validator set and its parameters, for a genesis and for every later epoch.
//!
//! All nodes apply them to an approved change, so they may differ only between protocol versions.

use std::{
    collections::{HashMap, HashSet},
    fmt::Display,
    hash::Hash,
    net::SocketAddr,
    ops::RangeInclusive,
};

use crate::{MAX_BLOCK_BYTES, MAX_PAYLOAD_BYTES, Parameters};

/// The lowest allowed `max_block_bytes`.
pub const MIN_BLOCK_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;

pub const MAX_SHARE_WIDTH: usize = 256;
/// Fewer than 4 validators tolerate no fault.
pub const VALIDATOR_COUNTS: RangeInclusive<usize> = 4..=4000;
/// It keeps a genesis below the size limit for files.
const MAX_SHARE_KEY_COUNT: usize = 256_000;
const MAX_REGION_COUNT: usize = 32;
const MAX_LABEL_BYTES: usize = 64;

/// `Err` holds the reason for a refusal.
pub type Check = Result<(), String>;

pub fn check_range<T: PartialOrd + Display>(name: &str, value: T, range: RangeInclusive<T>) -> Check {
    if range.contains(&value) {
        return Ok(());
    }
    Err(format!("{name} is {value}, but must be from {} to {}", range.start(), range.end()))
}

/// Checks a region or a name.
pub fn check_label(field: &str, label: &str) -> Check {
    if !(1..=MAX_LABEL_BYTES).contains(&label.len())
        || label.contains(char::is_control)
        || label.trim() != label
    {
        return Err(format!(
            "{field} {label:?} must have 1 to {MAX_LABEL_BYTES} bytes, no control character and no surrounding space"
        ));
    }
    Ok(())
}

pub fn check_location(region: &str, address: &str) -> Check {
    check_label("region", region)?;
    match parse_port(address) {
        Some(_) => Ok(()),
        None => Err(format!("address {address:?} must be a HOST:PORT to which peers can connect")),
    }
}

/// Returns the port of a `host:port` that can be a connection's destination.
pub fn parse_port(address: &str) -> Option<u16> {
    let port = if let Ok(socket_address) = address.parse::<SocketAddr>() {
        (!socket_address.ip().is_unspecified()).then_some(socket_address.port())
    } else {
        let (host, port) = address.split_once(':')?;
        let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        port.parse().ok().filter(|_| (1..=253).contains(&host.len()) && host.bytes().all(is_host_byte))
    };
    port.filter(|&port| port != 0)
}

pub fn check_parameters(parameters: &Parameters, is_development: bool) -> Check {
    if parameters.combine_mode.is_baseline() && !is_development {
        return Err(
            "parameters.combine_mode is a baseline mode, which requires `development` to be true".into()
        );
    }
    check_range("parameters.max_block_bytes", parameters.max_block_bytes, MIN_BLOCK_BYTES..=MAX_BLOCK_BYTES)?;
    check_range("parameters.stripe_bytes", parameters.stripe_bytes, 1024..=MAX_BLOCK_BYTES)?;
    // The lower limit leaves room for one transaction in the shortest block interval.
    check_range(
        "parameters.max_transactions_per_second",
        parameters.max_transactions_per_second,
        100..=1_000_000,
    )?;
    check_range("parameters.shard_size", parameters.shard_size, 2..=256)?;
    check_range("parameters.redundancy", parameters.redundancy, 1..=8)?;
    check_max_delay(parameters.max_delay_ms)
}

pub fn check_max_delay(max_delay_ms: u64) -> Check {
    check_range("parameters.max_delay_ms", max_delay_ms, 1..=10_000)
}

/// A validator must keep the blocks of its transaction index. A development chain may name fewer, and keeps those too.
pub fn check_retention(retain_blocks: Option<u64>, block_interval_ms: u64, is_development: bool) -> Check {
    const MIN_RETENTION_MS: u64 = 200_000;
    let min_count = if is_development { 1 } else { MIN_RETENTION_MS.div_ceil(block_interval_ms) };
    retain_blocks.map_or(Ok(()), |count| check_range("retain_blocks", count, min_count..=u32::MAX.into()))
}

pub fn check_set_size(validator_count: usize, share_width: usize) -> Check {
    check_range("the number of validators", validator_count, VALIDATOR_COUNTS)?;
    check_range("share_width", share_width, 1..=MAX_SHARE_WIDTH)?;
    check_range(
        "share_width times the number of validators",
        validator_count * share_width,
        1..=MAX_SHARE_KEY_COUNT,
    )
}

pub fn check_region_count<'a>(regions: impl Iterator<Item = &'a str>) -> Check {
    check_range("the number of regions", regions.collect::<HashSet<_>>().len(), 1..=MAX_REGION_COUNT)
}

/// Checks that the `values` of `field`, by validator index, differ wherever they are present.
pub fn check_unique<T: Hash + Eq>(field: &str, values: impl ExactSizeIterator<Item = Option<T>>) -> Check {
    let mut indices = HashMap::with_capacity(values.len());
    for (index, value) in values.enumerate() {
        if let Some(first_index) = value.and_then(|value| indices.insert(value, index)) {
            return Err(format!("validators {first_index} and {index} have the same {field}"));
        }
    }
    Ok(())
}
