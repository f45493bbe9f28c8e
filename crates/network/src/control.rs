//! The frames that the transport sends for itself. Each has one of the highest lengths as its header.

use std::collections::HashMap;

use bytes::{Buf, BufMut};
use tiercert_types::{Genesis, Hash};

const KEEP_OPEN_HEADER: u32 = u32::MAX;
const ALLOW_CLOSE_HEADER: u32 = u32::MAX - 1;
const HELLO_HEADER: u32 = u32::MAX - 2;
const PING_HEADER: u32 = u32::MAX - 3;
const PONG_HEADER: u32 = u32::MAX - 4;
const PROBE_HEADER: u32 = u32::MAX - 5;
const PROBE_REPLY_HEADER: u32 = u32::MAX - 6;
pub const MIN_CONTROL_HEADER: u32 = PROBE_REPLY_HEADER;
const PARAMETER_COUNT: usize = 8;

/// The first frame of each side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// Random for each start, so that it tells two processes with one key apart.
    pub instance_id: u64,
    /// The values of [`list_parameters`].
    pub parameters: [u64; PARAMETER_COUNT],
}

/// Covers which validators share a host, and not the names of the hosts.
fn compute_host_digest(genesis: &Genesis) -> u64 {
    let (mut first_indices, mut bytes) = (HashMap::new(), Vec::new());
    for validator in &genesis.validators {
        bytes.put_u32(*first_indices.entry(validator.get_initial_host()).or_insert(validator.index));
    }
    Hash::compute(&[&bytes]).0.as_slice().get_u64()
}

/// The settings on which validators must agree, and that the chain id does not cover.
pub fn list_parameters(genesis: &Genesis) -> [(&'static str, u64); PARAMETER_COUNT] {
    let parameters = &genesis.parameters;
    [
        ("combine_mode", parameters.combine_mode as u64),
        ("max_block_bytes", parameters.max_block_bytes as u64),
        ("shard_size", parameters.shard_size as u64),
        ("redundancy", parameters.redundancy as u64),
        ("stripe_bytes", parameters.stripe_bytes as u64),
        ("global_merge", parameters.global_merge.into()),
        ("max_delay_ms", parameters.max_delay_ms),
        ("the digest of the initial hosts", compute_host_digest(genesis)),
    ]
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// Asks the other side to keep the connection open while it is idle, or withdraws that request.
    KeepOpen(bool),
    Hello(Hello),
    /// Asks for a `Pong` with the same number.
    Ping(u64),
    Pong(u64),
    /// Asks for a `ProbeReply` with the same number, in a race with the datagram path.
    Probe(u64),
    ProbeReply(u64),
}

fn encode_number(header: u32, number: u64, output: &mut Vec<u8>) {
    output.put_u32(header);
    output.put_u64(number);
}

impl Control {
    pub fn encode(&self, output: &mut Vec<u8>) {
        match *self {
            Self::KeepOpen(is_kept) => {
                output.put_u32(if is_kept { KEEP_OPEN_HEADER } else { ALLOW_CLOSE_HEADER });
            }
            Self::Hello(Hello { instance_id, parameters }) => {
                output.put_u32(HELLO_HEADER);
                output.put_u64(instance_id);
                parameters.into_iter().for_each(|value| output.put_u64(value));
            }
            Self::Ping(number) => encode_number(PING_HEADER, number, output),
            Self::Pong(number) => encode_number(PONG_HEADER, number, output),
            Self::Probe(number) => encode_number(PROBE_HEADER, number, output),
            Self::ProbeReply(number) => encode_number(PROBE_REPLY_HEADER, number, output),
        }
    }

    /// Advances `input` past the frame at its start. Returns `None` if that is incomplete, or is a message.
    pub fn decode(input: &mut &[u8]) -> Option<Self> {
        Some(match input.try_get_u32().ok()? {
            KEEP_OPEN_HEADER => Self::KeepOpen(true),
            ALLOW_CLOSE_HEADER => Self::KeepOpen(false),
            HELLO_HEADER => {
                let (instance_id, mut parameters) = (input.try_get_u64().ok()?, [0; PARAMETER_COUNT]);
                for value in &mut parameters {
                    *value = input.try_get_u64().ok()?;
                }
                Self::Hello(Hello { instance_id, parameters })
            }
            PING_HEADER => Self::Ping(input.try_get_u64().ok()?),
            PONG_HEADER => Self::Pong(input.try_get_u64().ok()?),
            PROBE_HEADER => Self::Probe(input.try_get_u64().ok()?),
            PROBE_REPLY_HEADER => Self::ProbeReply(input.try_get_u64().ok()?),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_frame_decodes_only_when_it_is_complete() {
        let hello = Control::Hello(Hello { instance_id: 9, parameters: [1, 2, 3, 4, 5, 6, 7, u64::MAX] });
        for frame in [
            Control::KeepOpen(true),
            Control::KeepOpen(false),
            hello,
            Control::Ping(1),
            Control::Pong(2),
            Control::Probe(3),
            Control::ProbeReply(4),
        ] {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            (0..bytes.len()).for_each(|length| assert_eq!(Control::decode(&mut &bytes[..length]), None));
            let mut input = &bytes[..];
            assert_eq!((Control::decode(&mut input), input.len()), (Some(frame), 0));
        }
    }
}
