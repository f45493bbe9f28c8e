//! The fragments of a batch, and their Reed-Solomon code.
//!
//! The body is cut into equal groups of data fragments, and each group is followed by its parity fragments. Any
//! `data_count` fragments of a group restore it.

use std::collections::{BTreeMap, HashMap};

use bytes::{Buf, BufMut, Bytes};
use tiercert_erasure::ReedSolomon;

use super::batch::{BatchId, ID_BYTES, MAX_STORED_BODY_BYTES};

/// The space for frames in one packet.
pub const MAX_FRAME_BYTES: usize = 1200;
/// With the frame's type.
const HEADER_BYTES: usize = 1 + ID_BYTES + 4 + 2;
pub const MAX_SHARD_BYTES: usize = MAX_FRAME_BYTES - HEADER_BYTES;
/// Coding time per byte grows with the parity count, and so with the size of a group.
const MAX_DATA_COUNT: usize = 32;
pub const MAX_PARITY_COUNT: usize = 5;
/// The parity keeps the share of batches that need a repair below `MAX_FAILURE_RATE` at this packet loss rate.
pub const DESIGN_LOSS_RATE: f64 = 0.01;
const MAX_FAILURE_RATE: f64 = 0.001;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    body_bytes: usize,
    shard_bytes: usize,
    pub group_count: usize,
    /// For each group.
    pub data_count: usize,
    parity_count: usize,
}

impl Layout {
    fn new(body_bytes: usize, parity_count: usize) -> Self {
        let shard_count = body_bytes.div_ceil(MAX_SHARD_BYTES);
        let group_count = shard_count.div_ceil(MAX_DATA_COUNT);
        let data_count = shard_count.div_ceil(group_count);
        let shard_bytes = body_bytes.div_ceil(group_count * data_count);
        Self { body_bytes, shard_bytes, group_count, data_count, parity_count }
    }

    /// The parity of a body that fits one packet is a second copy.
    pub fn choose(body_bytes: usize) -> Self {
        let mut layouts = (1..MAX_PARITY_COUNT).map(|parity_count| Self::new(body_bytes, parity_count));
        let sufficient = layouts.find(|layout| layout.bound_failure_rate() <= MAX_FAILURE_RATE);
        sufficient.unwrap_or(Self::new(body_bytes, MAX_PARITY_COUNT))
    }

    /// The union bound on the probability that some group loses more fragments than it has parity.
    fn bound_failure_rate(self) -> f64 {
        let factors = (0..=self.parity_count)
            .map(|index| DESIGN_LOSS_RATE * (self.get_group_length() - index) as f64 / (index + 1) as f64);
        self.group_count as f64 * factors.product::<f64>()
    }

    pub fn get_group_length(self) -> usize {
        self.data_count + self.parity_count
    }

    pub fn get_fragment_count(self) -> usize {
        self.group_count * self.get_group_length()
    }
}

pub struct Fragment {
    pub id: BatchId,
    pub layout: Layout,
    pub index: usize,
    pub shard: Bytes,
}

impl Fragment {
    pub fn encode(&self, output: &mut Vec<u8>) {
        self.id.encode(output);
        output.put_u32(self.layout.body_bytes as u32);
        output.put_u16(self.index as u16);
        output.put_slice(&self.shard);
    }

    pub fn decode(mut input: Bytes) -> Option<Self> {
        let id = BatchId::decode(&mut input)?;
        let body_bytes = input.try_get_u32().ok()? as usize;
        let index = usize::from(input.try_get_u16().ok()?);
        let layout = (1..=MAX_STORED_BODY_BYTES).contains(&body_bytes).then(|| Layout::choose(body_bytes))?;
        (index < layout.get_fragment_count() && input.len() == layout.shard_bytes).then_some(Self {
            id,
            layout,
            index,
            shard: input,
        })
    }
}

/// The codecs by data count and parity count. Creating one inverts a matrix. `Layout::choose` yields under 80.
#[derive(Default)]
pub struct Codecs(HashMap<(usize, usize), ReedSolomon>);

impl Codecs {
    fn get_codec(&mut self, layout: Layout) -> &ReedSolomon {
        let key = (layout.data_count, layout.parity_count);
        self.0.entry(key).or_insert_with(|| ReedSolomon::new(key.0, key.1).expect("both counts are 1 to 32"))
    }

    /// Returns the shards of one group of `body`, parity last.
    pub fn encode_group(&mut self, layout: Layout, body: &[u8], group_index: usize) -> Vec<Bytes> {
        if layout.data_count == 1 {
            return vec![Bytes::copy_from_slice(body); layout.get_group_length()];
        }
        let mut groups = body.chunks(layout.data_count * layout.shard_bytes);
        let mut buffer = groups.nth(group_index).unwrap_or_default().to_vec();
        buffer.resize(layout.get_group_length() * layout.shard_bytes, 0);
        let shards: Vec<_> = buffer.chunks_mut(layout.shard_bytes).collect();
        self.get_codec(layout).encode(shards).expect("the shards match the codec");
        let mut buffer = Bytes::from(buffer);
        (0..layout.get_group_length()).map(|_| buffer.split_to(layout.shard_bytes)).collect()
    }

    /// Requires `data_count` of each group's shards, by fragment index.
    pub fn decode_body(&mut self, layout: Layout, shards: &BTreeMap<usize, Bytes>) -> Bytes {
        let mut body = Vec::with_capacity(layout.group_count * layout.data_count * layout.shard_bytes);
        for start in (0..layout.get_fragment_count()).step_by(layout.get_group_length()) {
            let data = shards.range(start..start + layout.data_count);
            if data.clone().count() == layout.data_count {
                data.for_each(|(_, shard)| body.extend_from_slice(shard));
                continue;
            }
            let mut group: Vec<_> = (start..start + layout.get_group_length())
                .map(|index| shards.get(&index).map(|shard| shard.to_vec()))
                .collect();
            self.get_codec(layout).reconstruct_data(&mut group).expect("the group has enough equal shards");
            group[..layout.data_count].iter().flatten().for_each(|shard| body.extend_from_slice(shard));
        }
        body.truncate(layout.body_bytes);
        body.into()
    }
}
