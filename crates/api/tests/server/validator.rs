//! A server whose chain the test extends, in place of the protocol thread.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    os::unix::fs::FileExt,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use parking_lot::{Mutex, RwLock};
use tempfile::TempDir;
use tiercert_api::{Command, Ledger, Limits, Outcome, SteadyInstant, Submission, serve};
use tiercert_crypto::{Verifier, testing::TestChain};
use tiercert_storage::Writer;
use tiercert_types::{
    EpochStart, FinalBlock, Hash, Health, Height, Level, NotReadyReason, Record, Refusal, Slot, State,
    Transaction, TransactionIndex, ValidatorIndex,
    development::{
        BlockTrace, Diagnostics, Faults, LaneStatistics, PeerPath, Statistics, TransportStatistics,
    },
    replication::NonceReceipt,
};
use tokio::sync::{mpsc, oneshot};

pub const TRUSTED_PROXY: [u8; 4] = [127, 0, 0, 99];
pub const READY_DURATION: Duration = Duration::from_secs(3600);

/// What the stand-in for the protocol thread has received, and how it answers.
#[derive(Default)]
pub struct Protocol {
    pub clients: Vec<tiercert_types::ClientId>,
    pub submitted_ids: Vec<Hash>,
    pub relayed_nonces: Vec<Hash>,
    pub faults: Option<Faults>,
    pub refusal: Option<Refusal>,
    /// The transactions of a command before this index do not get `refusal`.
    pub first_refused_index: usize,
    /// While it is set, it gets each submission, which then has no reply.
    pub held_commands: Option<Vec<Command>>,
    /// Runs before the next command is handled.
    pub on_command: Option<Box<dyn FnOnce() + Send>>,
}

impl Protocol {
    fn handle_command(&mut self, command: Command) {
        self.on_command.take().into_iter().for_each(|callback| callback());
        match command {
            Command::Submit { .. } if let Some(commands) = &mut self.held_commands => commands.push(command),
            Command::Submit { submissions, client, reply, .. } => {
                let admissions =
                    submissions.into_iter().enumerate().map(|(index, Submission { id, transaction, .. })| {
                        assert_eq!(id, transaction.compute_id());
                        self.submitted_ids.push(id);
                        self.clients.push(client);
                        self.refusal
                            .filter(|_| index >= self.first_refused_index)
                            .map_or(Outcome::Accepted, Outcome::Refused)
                    });
                let _ = reply.send(admissions.collect());
            }
            Command::SetFaults(faults) => self.faults = Some(faults),
            Command::RelayChunks { .. } => {}
            Command::RelayNonce { nonce, reply } => {
                self.relayed_nonces.push(nonce);
                let _ = reply.send(NonceReceipt { height: Height(9), path: vec![Hash::default()] });
            }
            Command::ResetMaxima | Command::Evict(_) => {}
            Command::GetDiagnostics { reply } => {
                let statistics = Statistics {
                    bad_shares_rejected: 7,
                    invalid_share_counts: [(1, 7)].into(),
                    invalid_input_counts: [(1, 8), (3, 2)].into(),
                    quorum_losses: 3,
                    quorum_recoveries: 2,
                    foreign_chain_handshakes: 5,
                    other_version_handshakes: 6,
                    duplicate_key_validators: vec![1],
                    transport: build_transport_statistics(),
                    lane: LaneStatistics {
                        is_batching: true,
                        missed_transactions: 8,
                        ..LaneStatistics::default()
                    },
                    ..Default::default()
                };
                let traces = vec![BlockTrace { full_us: Some(5), ..Default::default() }];
                let _ = reply.send(Diagnostics { statistics, traces, ..Default::default() });
            }
        }
    }
}

pub struct Validator {
    pub chain: TestChain,
    pub verifier: Verifier,
    pub ledger: Arc<Ledger>,
    pub address: SocketAddr,
    pub protocol: Arc<Mutex<Protocol>>,
    pub writer: Writer,
    /// The last sealed block.
    pub tip: Option<FinalBlock>,
    pub directory: TempDir,
    index: Arc<RwLock<TransactionIndex>>,
    server: Option<(oneshot::Sender<()>, [JoinHandle<()>; 2])>,
}

pub fn build_health(not_ready_reason: Option<NotReadyReason>) -> Health {
    Health { not_ready_reason, is_voting: true, quorum_margin: 1, ..Health::default() }
}

pub fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

pub fn build_transaction(payload: &str, expires_at_ms: u64) -> Transaction {
    Transaction { payload: payload.to_owned().into(), expires_at_ms }
}

/// Returns `count` distinct transactions that expire in 100 s.
pub fn build_transactions(count: usize, payload_bytes: usize) -> Vec<Transaction> {
    let expires_at_ms = get_time_ms() + 100_000;
    let build_payload = |index: usize| index.to_le_bytes().into_iter().cycle().take(payload_bytes).collect();
    (0..count).map(|index| Transaction { payload: build_payload(index), expires_at_ms }).collect()
}

impl Validator {
    pub fn start() -> Self {
        Self::start_with_limits(Limits::default())
    }

    pub fn start_with_limits(limits: Limits) -> Self {
        Self::start_on_chain(TestChain::new(4, 1), limits)
    }

    /// The genesis is an hour ago, so only a block in an explicit slot makes a transaction expire.
    pub fn start_on_chain(mut chain: TestChain, limits: Limits) -> Self {
        chain.edit_genesis(|genesis| genesis.genesis_time_ms = get_time_ms() - 3_600_000);
        let directory = TempDir::new().unwrap();
        tiercert_storage::initialize(directory.path(), chain.genesis.chain_id, ValidatorIndex(2)).unwrap();
        let (writer, reader, _) =
            tiercert_storage::open(directory.path(), chain.genesis.chain_id, ValidatorIndex(2)).unwrap();
        let index = Arc::<RwLock<TransactionIndex>>::default();
        let ledger = Ledger::new(chain.genesis.clone(), ValidatorIndex(2), reader, index.clone(), None);
        ledger.set_health(&build_health(None), SteadyInstant::now() + READY_DURATION);

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (command_sender, mut commands) = mpsc::channel(256);
        let (shutdown_sender, shutdown) = oneshot::channel();
        let server = serve(
            (
                listener,
                tiercert_api::Descriptors::new(limits.max_connections, ledger.get_epoch_info().members.len()),
            ),
            ledger.clone(),
            None,
            command_sender,
            limits,
            vec![TRUSTED_PROXY.into()],
            shutdown,
        );
        let server_thread = thread::spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(server).unwrap();
        });
        let protocol = Arc::<Mutex<Protocol>>::default();
        let shared_protocol = protocol.clone();
        let protocol_thread = thread::spawn(move || {
            while let Some(command) = commands.blocking_recv() {
                shared_protocol.lock().handle_command(command);
            }
        });
        let server = Some((shutdown_sender, [server_thread, protocol_thread]));
        let verifier = Verifier::new(&chain.genesis).unwrap();
        Self { chain, verifier, ledger, address, protocol, writer, tip: None, directory, index, server }
    }

    pub fn set_health(&self, health: &Health) {
        self.ledger.set_health(health, SteadyInstant::now() + READY_DURATION);
    }

    pub fn set_state(&self, state: State) {
        self.set_health(&build_health(match state {
            State::Ready => None,
            State::Syncing => Some(NotReadyReason::CatchingUp),
            State::NoQuorum => Some(NotReadyReason::NoQuorum),
        }));
    }

    /// Seals and indexes the next block, in the slot of `time_ms` or else in the next slot.
    pub fn seal_block(&mut self, time_ms: Option<u64>, transactions: &[Transaction]) -> FinalBlock {
        let block = self.seal_unindexed_block(time_ms, transactions);
        self.index_block(&block);
        block
    }

    pub fn index_block(&self, block: &FinalBlock) {
        self.index
            .write()
            .insert_block(&block.block, self.chain.genesis.get_slot_time_ms(block.block.header.slot));
    }

    pub fn seal_unindexed_block(&mut self, time_ms: Option<u64>, transactions: &[Transaction]) -> FinalBlock {
        let next_slot: Slot = self.tip.as_ref().map_or(1, |tip| tip.block.header.slot + 1);
        let slot = time_ms.map_or(next_slot, |time_ms| self.chain.genesis.get_slot_at(time_ms));
        let block = self.chain.build_final_block(self.tip.as_ref(), slot, transactions);
        self.tip.insert(block).clone()
    }

    /// Raises `block` to `level` from the level below. Level saved also stores it.
    pub fn publish_level(&mut self, block: &FinalBlock, level: Level) {
        let height = block.block.header.height;
        match level {
            Level::Preliminary => {
                self.ledger.publish_preliminary(block.block.clone(), block.preliminary.clone())
            }
            Level::Full => self.ledger.publish_full(Height(height), block.full.clone()),
            Level::Saved => {
                self.writer.append(&[Record::Final(block.clone())]).unwrap();
                self.ledger.publish_saved(self.chain.certify_saved(Height(height)));
            }
        }
    }

    pub fn save_block(&mut self, time_ms: Option<u64>, transactions: &[Transaction]) -> FinalBlock {
        let block = self.seal_block(time_ms, transactions);
        Level::ALL.into_iter().for_each(|level| self.publish_level(&block, level));
        block
    }

    /// Saves a last block, and continues with 7 new validators.
    pub fn enter_next_epoch(&mut self) -> (FinalBlock, Arc<EpochStart>) {
        let (last, start) = self.store_next_epoch();
        self.ledger.publish_epoch(start.clone());
        (last, start)
    }

    /// As [`Self::enter_next_epoch`], but publishes only the last block.
    pub fn store_next_epoch(&mut self) -> (FinalBlock, Arc<EpochStart>) {
        let (next, slot) =
            (self.chain.create_successor(7), self.tip.as_ref().map_or(1, |tip| tip.block.header.slot + 1));
        let last = self.chain.build_last_block(self.tip.as_ref(), slot, &[], &next);
        self.index_block(&last);
        Level::ALL.into_iter().for_each(|level| self.publish_level(&last, level));
        let start = Arc::new(EpochStart::new(next.get_epoch_info(), &last));
        self.writer.append(&[Record::EpochStart(start.clone())]).unwrap();
        (self.chain, self.tip) = (next, Some(last.clone()));
        (last, start)
    }

    pub fn save_empty_blocks(&mut self, count: u64) {
        (0..count).for_each(|_| drop(self.save_block(None, &[])));
    }

    /// Flips a bit in every stored copy of `pattern`.
    pub fn damage_storage(&self, pattern: &[u8]) {
        let mut flip_count = 0;
        for path in fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().path()) {
            let bytes = fs::read(&path).unwrap();
            for offset in (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(pattern)) {
                let file = fs::File::options().write(true).open(&path).unwrap();
                file.write_all_at(&[pattern[0] ^ 1], offset as u64).unwrap();
                flip_count += 1;
            }
        }
        assert!(flip_count > 0, "the pattern is not in storage");
    }

    pub fn stop(&mut self) {
        if let Some((shutdown, threads)) = self.server.take() {
            drop(shutdown);
            threads.into_iter().for_each(|thread| thread.join().unwrap());
        }
    }
}

impl Drop for Validator {
    fn drop(&mut self) {
        self.stop();
    }
}

fn build_transport_statistics() -> TransportStatistics {
    let paths = [(0, false, 500_000), (1, true, 50_000), (3, true, 300_000)];
    TransportStatistics {
        paths: paths
            .map(|(peer, uses_datagrams, round_trip_us)| PeerPath { peer, uses_datagrams, round_trip_us })
            .into(),
        fallback_validators: vec![0],
        other_parameter_validators: (1..=100).collect(),
        datagram_fallbacks: 9,
        datagram_repairs: 4,
        pacing_bytes_per_second: 1000,
    }
}
