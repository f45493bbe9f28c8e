//! The durable state: recent snapshots, and the accounts that each block since the oldest one has changed.
//!
//! A commit writes one sequential record, wherever its accounts are in the tree. A start applies the records to the
//! newest snapshot and checks the resulting hash. A rollback deletes the newest records.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tiercert_types::Hash;

use crate::{
    snapshot::{Manifest, StateHeader, decode_chunk, iter_chunks},
    state::State,
    transfer::{Account, AccountKey, encode_value},
    tree::Accounts,
};

const DATABASE_FILE: &str = "ledger.redb";
/// A [`BlockRecord`] by its height.
const BLOCKS: TableDefinition<u64, &[u8]> = TableDefinition::new("blocks");
/// The [`Manifest`] of each complete snapshot, by its height.
const MANIFESTS: TableDefinition<u64, &[u8]> = TableDefinition::new("manifests");
/// A chunk by the height of its snapshot and its index.
const CHUNKS: TableDefinition<(u64, u32), &[u8]> = TableDefinition::new("chunks");
/// A peer that downloads the newest snapshot has two intervals to finish.
const SNAPSHOT_COUNT: usize = 3;
/// A deletion reads its records, of up to megabytes each, while a commit waits.
const DELETION_BATCH_COUNT: u64 = 16;
/// The accounts are in memory, so only a start and the peers' downloads read the database.
const CACHE_BYTES: usize = 32 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct BlockRecord {
    header: StateHeader,
    /// The chain's first block has the accounts of the genesis among its changes.
    is_first: bool,
    changes: Vec<(AccountKey, Account)>,
}

/// Only one process at a time can open a directory.
pub struct Store {
    database: Database,
    directory: PathBuf,
}

impl Store {
    /// Fails unless `directory` has a store.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(DATABASE_FILE);
        let database = Database::builder().set_cache_size(CACHE_BYTES).open(&path);
        let database = database.with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { database, directory: directory.into() })
    }

    pub(crate) fn create_temporary_file(&self) -> anyhow::Result<File> {
        tempfile::tempfile_in(&self.directory)
            .with_context(|| format!("cannot create a file in {}", self.directory.display()))
    }

    pub fn open_or_create(directory: &Path) -> anyhow::Result<Self> {
        create_if_missing(directory)
            .with_context(|| format!("cannot create a store in {}", directory.display()))?;
        Self::open(directory)
    }

    /// Returns the latest state up to `max_height`, or `None` if there is none.
    pub(crate) fn load_state(&self, max_height: u64) -> anyhow::Result<Option<State>> {
        let (mut header, mut accounts) = (None, Accounts::new());
        let mut manifests = self.list_manifests()?.into_iter();
        if let Some(manifest) = manifests.rfind(|manifest| manifest.header.height <= max_height) {
            let height = manifest.header.height;
            for index in 0..manifest.chunk_hashes.len() as u32 {
                let chunk = self.read_chunk(height, index)?.as_deref().and_then(decode_chunk);
                accounts
                    .extend(chunk.with_context(|| format!("chunk {index} of height {height} is damaged"))?);
            }
            header = Some(manifest.header);
        }
        let first_height = header.as_ref().map_or(0, |header| header.height + 1);
        for entry in self.database.begin_read()?.open_table(BLOCKS)?.range(first_height..=max_height)? {
            let record: BlockRecord =
                borsh::from_slice(entry?.1.value()).context("a block's record is damaged")?;
            accounts.extend(record.changes);
            header = Some(record.header);
        }
        let Some(header) = header else { return Ok(None) };
        let state = header.build_state(&accounts);
        ensure!(
            state.is_some(),
            "the store is damaged: the accounts of height {} lack its app_hash",
            header.height
        );
        Ok(state)
    }

    /// Makes `state` durable. It differs from the previous stored state in `changes`.
    pub(crate) fn write_block(
        &self,
        state: &State,
        changes: &Accounts,
        is_first: bool,
    ) -> anyhow::Result<()> {
        let changes = changes.iter().map(|(&key, &account)| (key, account)).collect();
        let record = encode_value(&BlockRecord { header: StateHeader::new(state), is_first, changes });
        let transaction = self.database.begin_write()?;
        transaction.open_table(BLOCKS)?.insert(state.height, &record[..])?;
        Ok(transaction.commit()?)
    }

    /// Each chunk has its own transaction, so that a concurrent [`Self::write_block`] waits only briefly.
    pub(crate) fn write_snapshot(&self, state: &State) -> anyhow::Result<()> {
        let mut manifest = Manifest { header: StateHeader::new(state), chunk_hashes: Vec::new() };
        for (index, chunk) in (0..).zip(iter_chunks(state)) {
            manifest.chunk_hashes.push(Hash::compute(&[&chunk]));
            let transaction = self.database.begin_write()?;
            transaction.open_table(CHUNKS)?.insert((state.height, index), &chunk[..])?;
            transaction.commit()?;
        }
        let mut heights =
            Vec::from_iter(self.list_manifests()?.iter().map(|manifest| manifest.header.height));
        heights.push(state.height);
        let kept_heights = &heights[heights.len().saturating_sub(SNAPSHOT_COUNT)..];

        let transaction = self.database.begin_write()?;
        transaction.open_table(MANIFESTS)?.insert(state.height, &encode_value(&manifest)[..])?;
        transaction.open_table(MANIFESTS)?.retain(|height, _| kept_heights.contains(&height))?;
        // This also deletes the chunks of a snapshot that a crash interrupted.
        transaction.open_table(CHUNKS)?.retain(|(height, _), _| kept_heights.contains(&height))?;
        transaction.commit()?;
        if kept_heights.len() == SNAPSHOT_COUNT {
            while self.delete_oldest_blocks(kept_heights[0])? {}
        }
        Ok(())
    }

    /// Deletes some records up to `max_height`, and returns whether there were any.
    fn delete_oldest_blocks(&self, max_height: u64) -> anyhow::Result<bool> {
        let first_height =
            self.database.begin_read()?.open_table(BLOCKS)?.first()?.map(|(height, _)| height.value());
        let Some(first_height) = first_height.filter(|&height| height <= max_height) else {
            return Ok(false);
        };
        let transaction = self.database.begin_write()?;
        transaction
            .open_table(BLOCKS)?
            .retain_in(..=max_height.min(first_height + DELETION_BATCH_COUNT), |_, _| false)?;
        transaction.commit()?;
        Ok(true)
    }

    /// Returns the oldest first.
    pub(crate) fn list_manifests(&self) -> anyhow::Result<Vec<Manifest>> {
        let table = self.database.begin_read()?.open_table(MANIFESTS)?;
        table
            .iter()?
            .map(|entry| borsh::from_slice(entry?.1.value()).context("a manifest is damaged"))
            .collect()
    }

    pub(crate) fn read_chunk(&self, height: u64, index: u32) -> anyhow::Result<Option<Vec<u8>>> {
        let table = self.database.begin_read()?.open_table(CHUNKS)?;
        Ok(table.get((height, index))?.map(|chunk| chunk.value().to_vec()))
    }

    /// Returns the height from which a rollback can need the node's blocks, or 0 for all of them.
    pub(crate) fn find_retain_height(&self) -> anyhow::Result<u64> {
        let manifests = self.list_manifests()?;
        Ok(if manifests.len() == SNAPSHOT_COUNT { manifests[0].header.height } else { 0 })
    }

    /// Makes `height` the last committed one. It changes nothing unless the state of `height` is intact.
    pub fn roll_back(&self, height: u64) -> anyhow::Result<()> {
        match self.load_state(height)? {
            Some(state) => ensure!(
                state.height == height,
                "the last committed height is {}, below {height}",
                state.height
            ),
            None => ensure!(
                self.find_initial_height()? == height.checked_add(1),
                "the store has no state of height {height}"
            ),
        }
        let transaction = self.database.begin_write()?;
        transaction.open_table(BLOCKS)?.retain_in(height + 1.., |_, _| false)?;
        transaction.open_table(MANIFESTS)?.retain_in(height + 1.., |_, _| false)?;
        transaction.open_table(CHUNKS)?.retain_in((height + 1, 0).., |_, _| false)?;
        Ok(transaction.commit()?)
    }

    /// Returns the height of the chain's first block, if the store still has that.
    fn find_initial_height(&self) -> anyhow::Result<Option<u64>> {
        let table = self.database.begin_read()?.open_table(BLOCKS)?;
        let record =
            table.first()?.map(|(_, record)| borsh::from_slice::<BlockRecord>(record.value())).transpose()?;
        Ok(record.filter(|record| record.is_first).map(|record| record.header.height))
    }
}

/// The file gets its name last, so a crash leaves no database that is only partly initialized.
fn create_if_missing(directory: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(directory)?;
    let (directory_file, path) = (File::open(directory)?, directory.join(DATABASE_FILE));
    directory_file.lock()?;
    if path.try_exists()? {
        return Ok(());
    }
    let temporary_path = path.with_extension("new");
    File::create(&temporary_path)?;
    let database = Database::create(&temporary_path)?;
    let transaction = database.begin_write()?;
    transaction.open_table(BLOCKS)?;
    transaction.open_table(MANIFESTS)?;
    transaction.open_table(CHUNKS)?;
    transaction.commit()?;
    database.close()?;
    fs::rename(temporary_path, path)?;
    directory_file.sync_all()?;
    Ok(File::open(directory.join(".."))?.sync_all()?)
}
