//! The frames that the transport sends for itself: the byte `0xff`, a kind, a big-endian `u16` length, and a body.
//!
//! A receiver skips a frame of an unknown kind, and the bytes of a body after its known fields. So a later release can
//! add kinds and append fields within one protocol version.

use std::{
    io,
    net::{IpAddr, Ipv6Addr},
};

use bytes::{Buf, BufMut, TryGetError};
use tiercert_types::Epoch;

use crate::settings::{PARAMETER_COUNT, ParameterValues};

/// No message's length, with or without the flag of a batch, begins with this byte.
const CONTROL_MARKER: u8 = 0xff;
pub const MIN_CONTROL_HEADER: u32 = u32::from_be_bytes([CONTROL_MARKER, 0, 0, 0]);

const HELLO_KIND: u8 = 0;
const KEEP_OPEN_KIND: u8 = 1;
const PING_KIND: u8 = 2;
const PONG_KIND: u8 = 3;
const PROBE_KIND: u8 = 4;
const PROBE_REPLY_KIND: u8 = 5;
const PARAMETERS_KIND: u8 = 6;
const DUPLICATE_KEY_KIND: u8 = 7;

/// The first frame of each side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// Random for each start, so that it tells two processes with one key apart.
    pub instance_id: u64,
    /// The sender's highest version, which may be above that of the connection.
    pub max_protocol_version: u32,
}

/// States that a second running process has the receiver's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DuplicateKeyReport {
    /// Whether the sender's messages go to that other process.
    pub is_excluded: bool,
    pub other_host: IpAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// Asks the other side to keep the connection open while it is idle, or withdraws that request.
    KeepOpen(bool),
    Hello(Hello),
    /// Follows the hello, and each change of the epoch.
    Parameters(ParameterValues),
    DuplicateKey(DuplicateKeyReport),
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
            Self::Hello(Hello { instance_id, max_protocol_version }) => encode_frame(
                HELLO_KIND,
                &[&instance_id.to_be_bytes(), &max_protocol_version.to_be_bytes()],
                output,
            ),
            Self::Parameters(ParameterValues { epoch, values }) => {
                let values = values.map(u64::to_be_bytes);
                encode_frame(PARAMETERS_KIND, &[&epoch.0.to_be_bytes(), values.as_flattened()], output)
            }
            Self::DuplicateKey(DuplicateKeyReport { is_excluded, other_host }) => {
                let host = match other_host {
                    IpAddr::V4(host) => host.to_ipv6_mapped(),
                    IpAddr::V6(host) => host,
                };
                encode_frame(DUPLICATE_KEY_KIND, &[&[is_excluded.into()], &host.octets()], output)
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
            HELLO_KIND => Self::Hello(Hello {
                instance_id: body.try_get_u64()?,
                max_protocol_version: body.try_get_u32()?,
            }),
            PARAMETERS_KIND => {
                let (epoch, mut values) = (Epoch(body.try_get_u64()?), [0; PARAMETER_COUNT]);
                for value in &mut values {
                    *value = body.try_get_u64()?;
                }
                Self::Parameters(ParameterValues { epoch, values })
            }
            DUPLICATE_KEY_KIND => Self::DuplicateKey(DuplicateKeyReport {
                is_excluded: body.try_get_u8()? != 0,
                other_host: Ipv6Addr::from_bits(body.try_get_u128()?).to_canonical(),
            }),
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
        Control::Hello(Hello { instance_id: 9, max_protocol_version: 6 }),
        Control::Parameters(ParameterValues { epoch: Epoch(8), values: [1, 2, 3, 4, 5, 6, 7, 8, u64::MAX] }),
        Control::DuplicateKey(DuplicateKeyReport {
            is_excluded: true,
            other_host: IpAddr::V6(Ipv6Addr::LOCALHOST),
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
