//! The frames that the transport sends for itself: the byte `0xff`, a kind, a big-endian `u16` length, and a body.
//!
//! A receiver skips a frame of an unknown kind, and the bytes of a body after its known fields. So a later release can
//! add kinds and append fields within one protocol version.

use std::{collections::HashMap, io};

use bytes::{Buf, BufMut, TryGetError};
use tiercert_types::{Genesis, Hash};

/// No message's length, with or without the flag of a batch, begins with this byte.
const CONTROL_MARKER: u8 = 0xff;
pub const MIN_CONTROL_HEADER: u32 = u32::from_be_bytes([CONTROL_MARKER, 0, 0, 0]);

const HELLO_KIND: u8 = 0;
const KEEP_OPEN_KIND: u8 = 1;
const PING_KIND: u8 = 2;
const PONG_KIND: u8 = 3;
const PROBE_KIND: u8 = 4;
const PROBE_REPLY_KIND: u8 = 5;

const PARAMETER_COUNT: usize = 8;

/// The first frame of each side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// Random for each start, so that it tells two processes with one key apart.
    pub instance_id: u64,
    /// The sender's highest version, which may be above that of the connection.
    pub max_protocol_version: u32,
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

fn encode_frame(kind: u8, fields: &[&[u8]], output: &mut Vec<u8>) {
    output.put_slice(&[CONTROL_MARKER, kind]);
    output.put_u16(fields.iter().map(|field| field.len() as u16).sum());
    fields.iter().for_each(|field| output.put_slice(field));
}

/// A complete frame whose body is not yet decoded.
pub struct ControlFrame<'a> {
    kind: u8,
    body: &'a [u8],
}

impl<'a> ControlFrame<'a> {
    /// Returns the frame at the start of `input`, and the remainder. Returns `None` for an incomplete frame or a message.
    pub fn split(input: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let &[CONTROL_MARKER, kind, high, low, ref remainder @ ..] = input else { return None };
        let (body, remainder) = remainder.split_at_checked(u16::from_be_bytes([high, low]).into())?;
        Some((Self { kind, body }, remainder))
    }

    /// Returns `None` for an unknown kind.
    pub fn decode(&self) -> io::Result<Option<Control>> {
        Control::decode_body(self.kind, self.body).map_err(|_| {
            let (kind, length) = (self.kind, self.body.len());
            io::Error::other(format!("a control frame of kind {kind} has a body of only {length} bytes"))
        })
    }
}

impl Control {
    pub fn encode(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Hello(Hello { instance_id, max_protocol_version, parameters }) => {
                let values = parameters.map(u64::to_be_bytes);
                encode_frame(
                    HELLO_KIND,
                    &[&instance_id.to_be_bytes(), &max_protocol_version.to_be_bytes(), values.as_flattened()],
                    output,
                )
            }
            Self::KeepOpen(is_kept) => encode_frame(KEEP_OPEN_KIND, &[&[is_kept.into()]], output),
            Self::Ping(number) => encode_frame(PING_KIND, &[&number.to_be_bytes()], output),
            Self::Pong(number) => encode_frame(PONG_KIND, &[&number.to_be_bytes()], output),
            Self::Probe(number) => encode_frame(PROBE_KIND, &[&number.to_be_bytes()], output),
            Self::ProbeReply(number) => encode_frame(PROBE_REPLY_KIND, &[&number.to_be_bytes()], output),
        }
    }

    fn decode_body(kind: u8, mut body: &[u8]) -> Result<Option<Self>, TryGetError> {
        Ok(Some(match kind {
            HELLO_KIND => {
                let (instance_id, max_protocol_version) = (body.try_get_u64()?, body.try_get_u32()?);
                let mut parameters = [0; PARAMETER_COUNT];
                for value in &mut parameters {
                    *value = body.try_get_u64()?;
                }
                Self::Hello(Hello { instance_id, max_protocol_version, parameters })
            }
            KEEP_OPEN_KIND => Self::KeepOpen(body.try_get_u8()? != 0),
            PING_KIND => Self::Ping(body.try_get_u64()?),
            PONG_KIND => Self::Pong(body.try_get_u64()?),
            PROBE_KIND => Self::Probe(body.try_get_u64()?),
            PROBE_REPLY_KIND => Self::ProbeReply(body.try_get_u64()?),
            _ => return Ok(None),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLES: &[Control] = &[
        Control::Hello(Hello {
            instance_id: 9,
            max_protocol_version: 6,
            parameters: [1, 2, 3, 4, 5, 6, 7, u64::MAX],
        }),
        Control::KeepOpen(true),
        Control::KeepOpen(false),
        Control::Ping(1),
        Control::Pong(2),
        Control::Probe(3),
        Control::ProbeReply(4),
    ];

    #[test]
    fn a_frame_decodes_with_appended_fields_but_not_with_missing_bytes() {
        for &control in SAMPLES {
            let mut bytes = Vec::new();
            control.encode(&mut bytes);
            (0..bytes.len()).for_each(|length| assert!(ControlFrame::split(&bytes[..length]).is_none()));
            let (ControlFrame { kind, body }, remainder) = ControlFrame::split(&bytes).unwrap();
            assert!(remainder.is_empty());
            for body in [body, &[body, b"a later field"].concat()] {
                assert_eq!(ControlFrame { kind, body }.decode().unwrap(), Some(control));
            }
            assert!(ControlFrame { kind, body: &body[..body.len() - 1] }.decode().is_err());
        }
    }
}
