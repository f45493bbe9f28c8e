//! The body of a block, in buffers that it may share with the batches of the lanes.

use std::{io, ops::Range};

use borsh::BorshSerialize;
use bytes::Bytes;

/// The concatenation of some buffers. It is compared and encoded as one byte string.
#[derive(Clone, Debug, Default)]
pub struct BlockBody {
    /// None is empty, and no entry extends over two of them.
    parts: Vec<Bytes>,
    length: usize,
}

impl BlockBody {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub(crate) fn push_part(&mut self, part: Bytes) {
        if !part.is_empty() {
            self.length += part.len();
            self.parts.push(part);
        }
    }

    pub fn get_parts(&self) -> &[Bytes] {
        &self.parts
    }

    /// Copies the bytes, unless they are in one buffer.
    pub fn to_bytes(&self) -> Bytes {
        self.slice(0..self.length)
    }

    /// As [`BlockBody::to_bytes`], for those of the bytes that are in `range`.
    pub fn slice(&self, range: Range<usize>) -> Bytes {
        let mut offset = 0;
        let mut slices = Vec::from_iter(self.parts.iter().filter_map(|part| {
            let [start, end] = [range.start, range.end].map(|end| end.saturating_sub(offset).min(part.len()));
            offset += part.len();
            (start < end).then(|| part.slice(start..end))
        }));
        if slices.len() > 1 { slices.concat().into() } else { slices.pop().unwrap_or_default() }
    }
}

impl From<Bytes> for BlockBody {
    fn from(bytes: Bytes) -> Self {
        let mut body = Self::default();
        body.push_part(bytes);
        body
    }
}

impl PartialEq for BlockBody {
    fn eq(&self, other: &Self) -> bool {
        self.parts == other.parts || self.to_bytes() == other.to_bytes()
    }
}

impl Eq for BlockBody {}

impl BorshSerialize for BlockBody {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.length).map_err(io::Error::other)?.serialize(writer)?;
        self.parts.iter().try_for_each(|part| writer.write_all(part))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_sliced_compared_and_encoded_as_their_concatenation() {
        let (bytes, mut body) = (Bytes::from_iter(0..9), BlockBody::default());
        [0..1, 1..1, 1..5, 5..9].into_iter().for_each(|range| body.push_part(bytes.slice(range)));
        for end in 0..=9 {
            (0..=end).for_each(|start| assert_eq!(body.slice(start..end), bytes[start..end]));
        }
        assert_eq!(borsh::to_vec(&body).unwrap(), borsh::to_vec(&bytes[..]).unwrap());
        assert_eq!(body, bytes.into());
        assert_ne!(body, Bytes::from_iter(1..10).into());
    }
}
