//! Block headers and bodies.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{
    BlockBody, Commitments, EntryRun, Epoch, Hash, Height, Slot, Transaction, ValidatorIndex, View,
    entry_list::take_entry, merkle::UpperTree, transaction::encode_id_message,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Header {
    pub epoch: u64,
    pub height: u64,
    pub view: u64,
    pub slot: Slot,
    pub proposer: u32,
    pub transaction_count: u32,
    pub parent_hash: Hash,
    pub transactions_root: Hash,
    pub metadata_hash: Hash,
}

impl Header {
    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.epoch)
    }

    pub fn get_height(&self) -> Height {
        Height(self.height)
    }

    pub fn get_view(&self) -> View {
        View(self.view)
    }

    pub fn get_proposer(&self) -> ValidatorIndex {
        ValidatorIndex(self.proposer)
    }

    /// Checks `metadata` against `metadata_hash`.
    pub fn open_metadata(&self, metadata: &[u8]) -> Result<Commitments, BlockError> {
        match Commitments::decode_metadata(metadata, self.get_epoch()) {
            Some((commitments, hash)) if hash == self.metadata_hash => Ok(commitments),
            _ => Err(BlockError::MetadataMismatch),
        }
    }

    /// Returns the block hash.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(&[
            b"tiercert/v1/block",
            &self.epoch.to_be_bytes(),
            &self.height.to_be_bytes(),
            &self.view.to_be_bytes(),
            &self.slot.to_be_bytes(),
            &self.proposer.to_be_bytes(),
            &self.transaction_count.to_be_bytes(),
            &self.parent_hash.0,
            &self.transactions_root.0,
            &self.metadata_hash.0,
        ])
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("the block body has a truncated or oversized transaction at index {0}")]
    MalformedBody(usize),
    #[error("the block body does not match transaction_count and transactions_root")]
    BodyMismatch,
    #[error("the block metadata does not match metadata_hash")]
    MetadataMismatch,
    #[error("the system data of the block does not match its metadata")]
    SystemDataMismatch,
}

/// A block whose metadata and body match its header. Every constructor, decoding included, ensures that.
#[derive(Clone, PartialEq, Eq)]
pub struct Block {
    pub header: Header,
    pub hash: Hash,
    /// Protocol data that `metadata_hash` commits to.
    pub metadata: Bytes,
    pub commitments: Commitments,
    /// The encoded transactions, and then any system data after its marker.
    pub body: BlockBody,
    pub transaction_ids: Vec<Hash>,
    /// A walk over `body` would miss the processor's cache for each of these.
    expiries_ms: Vec<u64>,
    upper_tree: UpperTree,
    entries_length: usize,
}

/// What the audit paths of a block need, without its body: 36 bytes for each transaction.
pub struct BlockIds {
    ids: Vec<Hash>,
    upper_tree: UpperTree,
}

impl BlockIds {
    pub fn get_ids(&self) -> &[Hash] {
        &self.ids
    }

    /// As [`Block::find_audit_path`].
    pub fn find_audit_path(&self, id: &Hash) -> Option<(u32, Vec<Hash>)> {
        self.upper_tree.find_path(&self.ids, id)
    }
}

/// Precedes the system data of a body. No transaction can have this header, so the entries end before it.
const SYSTEM_DATA_MARKER: [u8; 12] = [0xff; 12];

fn encode_body<'a>(transactions: impl Iterator<Item = &'a Transaction> + Clone) -> Bytes {
    let mut body = Vec::new();
    Block::append_transactions(&mut body, transactions);
    body.into()
}

/// The unused parts of the buffers that a body shares have at most this fraction of its length, which therefore also bounds the
/// memory that it retains.
const UNUSED_BYTES_DIVISOR: usize = 9;

/// Concatenates `runs` and `system_data`.
fn join_runs(runs: &[EntryRun], system_data: &[u8]) -> BlockBody {
    let mut body = BlockBody::default();
    let mut spare_bytes = runs.iter().map(|run| run.bytes.len()).sum::<usize>() / UNUSED_BYTES_DIVISOR;
    for group in runs.chunk_by(|first, second| std::ptr::eq(first.buffer, second.buffer)) {
        let (buffer, slices) = (group[0].buffer, group.iter().map(|run| run.bytes));
        let used_bytes: usize = slices.clone().map(<[u8]>::len).sum();
        let unused_bytes = buffer.len().saturating_sub(used_bytes);
        if unused_bytes <= used_bytes.min(spare_bytes) {
            spare_bytes -= unused_bytes;
            slices.for_each(|slice| body.push_part(buffer.slice_ref(slice)));
        } else {
            body.push_part(Vec::from_iter(slices).concat().into());
        }
    }
    if !system_data.is_empty() {
        body.push_part([&SYSTEM_DATA_MARKER, system_data].concat().into());
    }
    body
}

/// [`PartialBody::append`] hashes once this many bytes are new: enough to fill the vector lanes, and still in the cache.
const HASHING_BATCH_BYTES: usize = 32 << 10;

/// The transactions in the first `length` bytes of a body.
#[derive(Default)]
struct Entries {
    length: usize,
    ids: Vec<Hash>,
    expiries_ms: Vec<u64>,
}

impl Entries {
    /// Adds the transactions of `body` that follow, up to the first one that is incomplete or oversized.
    fn scan_body(&mut self, body: &[u8]) {
        let mut remaining = &body[self.length..];
        let messages = std::iter::from_fn(|| take_entry(&mut remaining)).map(|(payload, expiry)| {
            self.expiries_ms.push(u64::from_be_bytes(*expiry));
            encode_id_message(payload, expiry)
        });
        self.ids.extend(Hash::compute_all(messages));
        self.length = body.len() - remaining.len();
    }

    fn build_block(mut self, header: Header, metadata: Bytes, body: Bytes) -> Result<Block, BlockError> {
        let commitments = header.open_metadata(&metadata)?;
        self.scan_body(&body);
        let Self { length, ids: transaction_ids, expiries_ms } = self;
        let system_hash = match body[length..].strip_prefix(&SYSTEM_DATA_MARKER) {
            None if length < body.len() => return Err(BlockError::MalformedBody(transaction_ids.len())),
            system_data => system_data.map(|bytes| Hash::compute(&[bytes])),
        };
        if system_hash != commitments.system_hash {
            return Err(BlockError::SystemDataMismatch);
        }
        let upper_tree = UpperTree::new(&transaction_ids);
        if transaction_ids.len() != header.transaction_count as usize
            || upper_tree.get_root() != header.transactions_root
        {
            return Err(BlockError::BodyMismatch);
        }
        let hash = header.compute_hash();
        Ok(Block {
            hash,
            header,
            metadata,
            commitments,
            body: body.into(),
            transaction_ids,
            expiries_ms,
            upper_tree,
            entries_length: length,
        })
    }
}

/// The start of a body that arrives in parts. Its transactions are hashed as they arrive.
#[derive(Default)]
pub struct PartialBody {
    bytes: Vec<u8>,
    entries: Entries,
}

impl PartialBody {
    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Appends as much of `part` as a body of `total_bytes` still lacks.
    pub fn append(&mut self, part: &[u8], total_bytes: usize) {
        let missing_bytes = total_bytes.saturating_sub(self.bytes.len());
        self.bytes.reserve_exact(missing_bytes);
        self.bytes.extend_from_slice(&part[..part.len().min(missing_bytes)]);
        if self.bytes.len() >= self.entries.length + HASHING_BATCH_BYTES {
            self.entries.scan_body(&self.bytes);
        }
    }

    /// As [`Block::from_parts`], with the appended bytes as the body.
    pub fn build_block(self, header: Header, metadata: Bytes) -> Result<Block, BlockError> {
        self.entries.build_block(header, metadata, self.bytes.into())
    }
}

impl Block {
    /// What system data adds to a body, beyond its own length.
    pub const SYSTEM_DATA_MARKER_BYTES: usize = SYSTEM_DATA_MARKER.len();

    /// Builds a block, setting `transaction_count`, `transactions_root` and `metadata_hash` in `header`.
    ///
    /// Panics if no block of the header's epoch can have `metadata`.
    pub fn seal<'a>(
        header: Header,
        metadata: Bytes,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Self {
        let (body, mut entries) = (encode_body(Vec::from_iter(transactions).into_iter()), Entries::default());
        entries.scan_body(&body);
        Self::seal_body(header, metadata, body.into(), UpperTree::new(&entries.ids), entries)
    }

    /// As [`Block::seal`], for the concatenation of `runs`. `metadata` must commit to `system_data`.
    pub fn seal_runs(header: Header, metadata: Bytes, runs: &[EntryRun], system_data: &[u8]) -> Self {
        let length = runs.iter().map(|run| run.bytes.len()).sum();
        let leaves = Vec::from_iter(runs.iter().map(|run| run.leaves)).concat();
        let entries = Entries {
            length,
            ids: Vec::from_iter(runs.iter().map(|run| run.ids)).concat(),
            expiries_ms: Vec::from_iter(runs.iter().map(|run| run.expiries_ms)).concat(),
        };
        Self::seal_body(
            header,
            metadata,
            join_runs(runs, system_data),
            UpperTree::from_leaves(leaves),
            entries,
        )
    }

    fn seal_body(
        mut header: Header,
        metadata: Bytes,
        body: BlockBody,
        upper_tree: UpperTree,
        entries: Entries,
    ) -> Self {
        let Entries { length: entries_length, ids: transaction_ids, expiries_ms } = entries;
        header.transaction_count = transaction_ids.len() as u32;
        header.transactions_root = upper_tree.get_root();
        let commitments;
        (commitments, header.metadata_hash) = Commitments::decode_metadata(&metadata, header.get_epoch())
            .expect("metadata after epoch 0 comes from Commitments::encode_metadata");
        Self {
            hash: header.compute_hash(),
            header,
            metadata,
            commitments,
            body,
            transaction_ids,
            expiries_ms,
            upper_tree,
            entries_length,
        }
    }

    /// Returns what precedes the bytes of `body` in the borsh encoding of the block.
    pub fn encode_prefix(&self) -> Vec<u8> {
        borsh::to_vec(&(&self.header, &self.metadata[..], self.body.len() as u32))
            .expect("encoding into a vector cannot fail")
    }

    /// The number of bytes at the start of `body` that hold the transactions.
    pub fn get_entries_length(&self) -> usize {
        self.entries_length
    }

    /// The messages of a change of the validator set, which are no transactions.
    pub fn get_system_data(&self) -> Bytes {
        self.body.slice(self.entries_length + SYSTEM_DATA_MARKER.len()..self.body.len())
    }

    /// Checks `metadata` and `body` against `header`.
    pub fn from_parts(header: Header, metadata: Bytes, body: Bytes) -> Result<Self, BlockError> {
        Entries::default().build_block(header, metadata, body)
    }

    /// As the borsh decoding, but the body shares the memory of `encoded`.
    pub fn decode_shared(encoded: &Bytes) -> Option<Self> {
        let mut body = &encoded[..];
        let (header, metadata, length): (Header, Bytes, u32) =
            BorshDeserialize::deserialize(&mut body).ok()?;
        (body.len() == length as usize).then_some(())?;
        Self::from_parts(header, metadata, encoded.slice_ref(body)).ok()
    }

    /// Returns the index and the audit path of `id`, with one scan of the ids and 31 hashes.
    pub fn find_audit_path(&self, id: &Hash) -> Option<(u32, Vec<Hash>)> {
        self.upper_tree.find_path(&self.transaction_ids, id)
    }

    pub fn copy_ids(&self) -> BlockIds {
        BlockIds { ids: self.transaction_ids.clone(), upper_tree: self.upper_tree.clone() }
    }

    /// Returns the audit path of the transaction at `index`, with 31 hashes.
    pub fn compute_audit_path(&self, index: usize) -> Vec<Hash> {
        self.upper_tree.compute_path(&self.transaction_ids, index)
    }

    /// Iterates over `(payload, expires_at_ms)` without copying.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.body.get_parts().iter().flat_map(|part| Self::decode_entries(part))
    }

    /// Likewise for a run of whole entries of a body.
    pub fn decode_entries(mut entries: &[u8]) -> impl Iterator<Item = (&[u8], u64)> {
        std::iter::from_fn(move || take_entry(&mut entries))
            .map(|(payload, expiry)| (payload, u64::from_be_bytes(*expiry)))
    }

    /// Iterates over `(id, expires_at_ms)`.
    pub fn iter_expiries(&self) -> impl Iterator<Item = (&Hash, u64)> {
        self.transaction_ids.iter().zip(self.expiries_ms.iter().copied())
    }

    pub fn get_transactions(&self) -> Vec<Transaction> {
        self.body.get_parts().iter().flat_map(Self::decode_transactions).collect()
    }

    /// The inverse of [`Block::decode_transactions`].
    pub fn encode_transactions(transactions: &[Transaction]) -> Bytes {
        encode_body(transactions.iter())
    }

    /// As [`Block::encode_transactions`], at the end of `bytes`.
    pub fn append_transactions<'a>(
        bytes: &mut Vec<u8>,
        transactions: impl Iterator<Item = &'a Transaction> + Clone,
    ) {
        bytes.reserve_exact(transactions.clone().map(Transaction::get_encoded_size).sum());
        for transaction in transactions {
            bytes.put_u64(transaction.expires_at_ms);
            bytes.put_u32(transaction.payload.len() as u32);
            bytes.put_slice(&transaction.payload);
        }
    }

    /// Iterates over a run of whole entries of a body.
    pub fn decode_transactions(entries: &Bytes) -> impl Iterator<Item = Transaction> {
        let mut remaining = &entries[..];
        std::iter::from_fn(move || take_entry(&mut remaining)).map(|(payload, expiry)| Transaction {
            payload: entries.slice_ref(payload),
            expires_at_ms: u64::from_be_bytes(*expiry),
        })
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.header, &self.metadata[..], &self.body), writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, metadata, body) = <(Header, Vec<u8>, Vec<u8>)>::deserialize_reader(reader)?;
        Self::from_parts(header, metadata.into(), body.into())
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl std::fmt::Debug for Block {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Block({:?}, height {}, view {})", self.hash, self.header.height, self.header.view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntryList, MAX_PAYLOAD_BYTES};

    /// The recursive definition of RFC 6962, one hash at a time.
    fn compute_expected_root(ids: &[Hash]) -> Hash {
        match ids {
            [] => Hash::compute(&[]),
            [id] => Hash::compute(&[&[0], &id.0]),
            _ => {
                let (left, right) = ids.split_at(ids.len().next_power_of_two() / 2);
                Hash::compute(&[&[1], &compute_expected_root(left).0, &compute_expected_root(right).0])
            }
        }
    }

    #[test]
    fn body_in_parts_of_any_size_yields_the_same_block_or_error() {
        let lengths = (0..600).chain([MAX_PAYLOAD_BYTES, 5]);
        let transactions = Vec::from_iter(
            lengths.map(|length| Transaction { payload: vec![7; length].into(), expires_at_ms: 9 }),
        );
        let block = Block::seal(Header::default(), Bytes::new(), &transactions);
        for part_bytes in [1, 13, 12_288, 1 << 20] {
            let build_block = |total_bytes| {
                let mut body = PartialBody::default();
                block.body.to_bytes().chunks(part_bytes).for_each(|part| body.append(part, total_bytes));
                body.build_block(block.header.clone(), Bytes::new())
            };
            assert_eq!(build_block(block.body.len()).as_ref(), Ok(&block));
            assert_eq!(build_block(block.body.len() - 1), Err(BlockError::MalformedBody(601)));
            assert_eq!(build_block(block.body.len() - 17), Err(BlockError::BodyMismatch));
        }
    }

    #[test]
    fn runs_of_a_list_yield_the_same_block_as_their_transactions() {
        let transactions = Vec::from_iter(
            (0..300)
                .map(|length| Transaction { payload: vec![7; length].into(), expires_at_ms: length as u64 }),
        );
        let encoded = Block::encode_transactions(&transactions);
        let list = EntryList::decode(encoded.slice(..encoded.len() - 1));
        assert_eq!(Vec::from_iter((0..299).map(|index| list.get_transaction(index))), transactions[..299]);
        assert_eq!(list.as_run().get_encoded_size(), encoded.len() - transactions[299].get_encoded_size());
        assert!(
            [(0, 300), (300, 300), (2, 1)].iter().all(|&(start, end)| list.get_run(start..end).is_none())
        );

        let ranges = [200..299, 5..5, 0..3];
        let runs = ranges.clone().map(|range| list.get_run(range).unwrap());
        let selected = ranges.into_iter().flat_map(|range| &transactions[range]);
        let expected = Block::seal(Header::default(), Bytes::new(), selected);
        assert_eq!(Block::seal_runs(Header::default(), Bytes::new(), &runs, &[]), expected);
    }

    #[test]
    fn body_shares_a_buffer_only_if_it_takes_nearly_all_of_it() {
        let transactions = Vec::from_iter(
            (0..100).map(|expires_at_ms| Transaction { payload: vec![7; 88].into(), expires_at_ms }),
        );
        let encoded = Block::encode_transactions(&transactions);
        for (prefix_length, end, is_shared) in [(0, 91, true), (0, 90, false), (5000, 100, false)] {
            let buffer = Bytes::from([&vec![0; prefix_length], &encoded[..]].concat());
            let list = EntryList::decode_from(buffer.clone(), prefix_length);
            let runs = [0..40, 41..end].map(|range| list.get_run(range).unwrap());
            let block = Block::seal_runs(Header::default(), Bytes::new(), &runs, &[]);
            let expected = [&transactions[..40], &transactions[41..end]].concat();
            assert_eq!((block.get_transactions(), block.iter_entries().count()), (expected, end - 1));
            assert_eq!(borsh::from_slice::<Block>(&borsh::to_vec(&block).unwrap()).unwrap(), block);
            assert_eq!(Block::decode_shared(&borsh::to_vec(&block).unwrap().into()).as_ref(), Some(&block));
            drop(list);
            assert_eq!(!buffer.is_unique(), is_shared);
        }
    }

    fn seal_last_block(system_data: &[u8]) -> Block {
        let transaction = Transaction { payload: vec![7; 20].into(), expires_at_ms: 9 };
        let kind = crate::BlockKind::Last { next_epoch_hash: Hash::compute(&[b"next"]) };
        let metadata = Commitments::new(kind, system_data).encode_metadata(&());
        let list = EntryList::decode(Block::encode_transactions(&[transaction]));
        Block::seal_runs(Header::default(), metadata, &[list.as_run()], system_data)
    }

    #[test]
    fn header_commits_to_system_data_which_is_no_transaction() {
        let (block, plain) = (seal_last_block(&[0; 24]), seal_last_block(&[]));
        assert_eq!((&block.get_system_data()[..], plain.get_system_data().len()), (&[0; 24][..], 0));
        assert_eq!(block.get_transactions(), plain.get_transactions());
        let decode =
            |block: &Block, body| Block::from_parts(block.header.clone(), block.metadata.clone(), body);
        assert_eq!(decode(&block, block.body.to_bytes()).as_ref(), Ok(&block));
        let marker_end = plain.body.len() + SYSTEM_DATA_MARKER.len();
        for (owner, length) in [(&block, plain.body.len()), (&block, marker_end + 1), (&plain, marker_end)] {
            assert_eq!(decode(owner, block.body.slice(0..length)), Err(BlockError::SystemDataMismatch));
        }
    }

    #[test]
    fn preimage_of_the_metadata_hash_does_not_pass_as_earlier_metadata() {
        let block = seal_last_block(&[]);
        let hashes = [Hash::compute(&[&block.metadata]).0, Hash::compute(&[b"next"]).0];
        let preimage = [b"tiercert/v1/metadata", hashes.as_flattened()].concat();
        assert_eq!(Hash::compute(&[&preimage]), block.header.metadata_hash);
        assert_eq!(block.header.open_metadata(&preimage), Err(BlockError::MetadataMismatch));
    }

    #[test]
    fn earlier_metadata_exists_only_in_epoch_0() {
        let header = Header { metadata_hash: Hash::compute(&[&[4]]), ..Header::default() };
        assert_eq!(header.open_metadata(&[4]), Ok(Commitments::default()));
        assert_eq!(Header { epoch: 1, ..header }.open_metadata(&[4]), Err(BlockError::MetadataMismatch));
    }

    #[test]
    fn batched_ids_and_roots_match_their_definitions() {
        let create_transaction =
            |index| Transaction { payload: vec![7; index].into(), expires_at_ms: index as u64 };
        for count in (0..70).chain([500]) {
            let transactions = Vec::from_iter((0..count).map(create_transaction));
            let block = Block::seal(Header::default(), Bytes::new(), &transactions);
            let ids = Vec::from_iter(transactions.iter().map(Transaction::compute_id));
            assert_eq!(
                (&block.transaction_ids, block.header.transactions_root),
                (&ids, compute_expected_root(&ids))
            );
            let tree = crate::merkle::Tree::new(&ids);
            for (index, id) in ids.iter().enumerate() {
                assert_eq!(block.find_audit_path(id), Some((index as u32, tree.get_path(index))));
            }
            assert_eq!(block.find_audit_path(&Hash::default()), None);
            let decode = |body| Block::from_parts(block.header.clone(), Bytes::new(), body);
            assert_eq!(decode(block.body.to_bytes()).as_ref(), Ok(&block));
            for length in [1, 8, 12] {
                let truncated =
                    [&block.body.to_bytes()[..], &[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1][..length]].concat();
                assert_eq!(decode(truncated.into()), Err(BlockError::MalformedBody(count)));
            }
        }
    }
}
