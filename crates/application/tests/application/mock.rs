//! A counter on the ABCI socket protocol, with injected faults.
//!
//! A transaction is a decimal number, and succeeds if that equals the counter. CheckTx also accepts any that starts
//! with `free`. A crash closes all connections and loses
//! everything but the committed state, and the next connection reaches a new "process".

use std::{
    io::{Read, Write},
    net::Shutdown,
    os::unix::net::{UnixListener, UnixStream},
    sync::Arc,
    thread,
};

use bytes::{Bytes, BytesMut};
use parking_lot::{Condvar, Mutex};
use prost::Message;
use rustix::event::{PollFd, PollFlags, poll};
use tempfile::TempDir;
use tiercert_application::{
    Options,
    abci::{
        Address, Request, Response, append_frame,
        messages::{self, *},
        take_frame,
    },
    testing::{BLOCK_INTERVAL_MS, MemoryChain, TestNode, create_options, create_transaction},
};
use tiercert_types::Hash;

/// That of every restored state.
pub const SNAPSHOT_HEIGHT: i64 = 40;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub height: i64,
    pub counter: u64,
    /// A digest of every FinalizeBlock request.
    pub app_hash: Hash,
}

pub enum Fault {
    CrashBefore,
    /// The call takes effect, and has no response.
    CrashAfter,
    /// The call waits for [`Mock::resume`] or a crash.
    Block,
    Respond(Box<Response>),
}

#[derive(Default)]
pub struct Process {
    pub committed: State,
    /// The duration of each CheckTx.
    pub check_delay: std::time::Duration,
    /// These want 1,000 gas, and the others the value of the counter.
    pub expensive_payloads: Vec<&'static str>,
    uncommitted: Option<State>,
    check_counter: u64,
    unflushed_check_count: usize,
    is_committing: bool,
    /// It does not block. Invariant: a connection is either in its backlog or in `sockets` while the process is unlocked.
    listener: Option<UnixListener>,
    pub sockets: Vec<UnixStream>,
    crash_count: u64,
    is_blocked: bool,
    /// Each applies once, to the first call with that description.
    faults: Vec<(&'static str, Fault)>,
    /// The description of every call.
    pub calls: Vec<String>,
    pub requests: Vec<Request>,
    violations: Vec<&'static str>,
}

fn apply_transaction(counter: &mut u64, payload: &[u8]) -> u32 {
    let is_next = payload == counter.to_string().as_bytes();
    *counter += u64::from(is_next);
    u32::from(!is_next)
}

fn describe_call(request: &Request) -> String {
    match request {
        Request::FinalizeBlock(request) => format!("FinalizeBlock {}", request.height),
        Request::CheckTx(request) => format!("{:?} {}", request.r#type(), request.tx.escape_ascii()),
        Request::ApplySnapshotChunk(request) => format!("Chunk {}", request.index),
        other => format!("{other:?}").split('(').next().unwrap().into(),
    }
}

impl Process {
    fn require_condition(&mut self, condition: bool, violation: &'static str) {
        self.violations.extend((!condition).then_some(violation));
    }

    fn accept_connection(&mut self) -> Option<UnixStream> {
        let (socket, _) = self.listener.as_ref()?.accept().ok()?;
        self.sockets.push(socket.try_clone().unwrap());
        Some(socket)
    }

    fn crash(&mut self) {
        // The kernel also resets the connections that a dead process has not accepted.
        while self.accept_connection().is_some() {}
        self.sockets.drain(..).for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
        (self.uncommitted, self.check_counter) = (None, self.committed.counter);
        (self.unflushed_check_count, self.is_committing, self.is_blocked) = (0, false, false);
        self.crash_count += 1;
    }

    fn check_arrival(&mut self, request: &Request) {
        match request {
            Request::CheckTx(_) => {
                self.require_condition(!self.is_committing, "CheckTx during Commit");
                self.unflushed_check_count += 1;
            }
            Request::Commit(_) => {
                self.require_condition(self.unflushed_check_count == 0, "Commit during CheckTx");
                self.is_committing = true;
            }
            _ => {}
        }
    }

    fn handle_request(&mut self, request: Request) -> Response {
        let State { height, counter, app_hash } = self.committed;
        match request {
            Request::Info(_) => Response::Info(ResponseInfo {
                last_block_height: height,
                last_block_app_hash: app_hash.0.to_vec().into(),
                ..Default::default()
            }),
            Request::InitChain(_) => {
                self.require_condition(height == 0 && self.uncommitted.is_none(), "InitChain after a block");
                Response::InitChain(Default::default())
            }
            Request::CheckTx(request) => {
                thread::sleep(self.check_delay);
                let is_free = request.tx.starts_with(b"free");
                let code = if is_free { 0 } else { apply_transaction(&mut self.check_counter, &request.tx) };
                let is_expensive =
                    self.expensive_payloads.iter().any(|payload| request.tx == payload.as_bytes());
                Response::CheckTx(ResponseCheckTx {
                    code,
                    gas_wanted: if is_expensive { 1000 } else { self.check_counter as i64 },
                    log: "log".into(),
                    codespace: "mock".into(),
                    ..Default::default()
                })
            }
            Request::FinalizeBlock(request) => {
                self.require_condition(self.uncommitted.is_none(), "FinalizeBlock twice");
                self.require_condition(
                    height == 0 || request.height == height + 1,
                    "FinalizeBlock out of order",
                );
                let app_hash = Hash::compute(&[&app_hash.0, &request.encode_to_vec()]);
                let state = self.uncommitted.insert(State { height: request.height, counter, app_hash });
                let execute = |data: Bytes| ExecTxResult {
                    code: apply_transaction(&mut state.counter, &data),
                    data,
                    gas_wanted: i64::MAX,
                    gas_used: 2,
                    log: "log".into(),
                    ..Default::default()
                };
                let tx_results = request.txs.into_iter().map(execute).collect();
                Response::FinalizeBlock(ResponseFinalizeBlock {
                    tx_results,
                    app_hash: app_hash.0.to_vec().into(),
                    ..Default::default()
                })
            }
            Request::Commit(_) => {
                self.require_condition(self.uncommitted.is_some(), "Commit without FinalizeBlock");
                self.committed = self.uncommitted.take().unwrap_or_default();
                (self.check_counter, self.is_committing) = (self.committed.counter, false);
                Response::Commit(ResponseCommit { retain_height: height })
            }
            Request::Query(_) => Response::Query(ResponseQuery {
                height,
                value: counter.to_string().into(),
                ..Default::default()
            }),
            Request::ListSnapshots(_) => {
                let snapshots = (1..=height as u64).map(|height| Snapshot { height, ..Default::default() });
                Response::ListSnapshots(ResponseListSnapshots { snapshots: snapshots.collect() })
            }
            Request::LoadSnapshotChunk(_) => Response::LoadSnapshotChunk(Default::default()),
            Request::OfferSnapshot(_) => Response::OfferSnapshot(ResponseOfferSnapshot {
                result: response_offer_snapshot::Result::Accept as i32,
            }),
            // The last chunk is the state's `app_hash`.
            Request::ApplySnapshotChunk(request) => {
                if let Ok(app_hash) = request.chunk[..].try_into() {
                    self.committed = State {
                        height: SNAPSHOT_HEIGHT,
                        counter: 0,
                        app_hash: tiercert_types::ByteArray(app_hash),
                    };
                }
                let result = response_apply_snapshot_chunk::Result::Accept as i32;
                Response::ApplySnapshotChunk(ResponseApplySnapshotChunk { result, ..Default::default() })
            }
            other => panic!("unexpected request {other:?}"),
        }
    }
}

#[derive(Default)]
pub struct Mock {
    pub process: Mutex<Process>,
    changed: Condvar,
}

impl Mock {
    fn listen(address: &Address) -> Arc<Self> {
        let Address::Unix(path) = address else { panic!("the mock needs a Unix socket") };
        let (listener, mock) = (UnixListener::bind(path).unwrap(), Arc::<Self>::default());
        listener.set_nonblocking(true).unwrap();
        mock.process.lock().listener = Some(listener.try_clone().unwrap());
        let server = mock.clone();
        thread::spawn(move || {
            loop {
                let _ = poll(&mut [PollFd::new(&listener, PollFlags::IN)], None);
                let mut process = server.process.lock();
                if let Some(socket) = process.accept_connection() {
                    let (crash_count, server) = (process.crash_count, server.clone());
                    thread::spawn(move || server.serve_connection(socket, crash_count));
                }
            }
        });
        mock
    }

    /// Buffers the responses until Flush, as CometBFT's server does.
    fn serve_connection(&self, mut socket: UnixStream, crash_count: u64) -> Option<()> {
        let (mut input, mut output, mut buffer, mut is_mempool) =
            (BytesMut::new(), Vec::new(), [0; 4096], false);
        loop {
            let Some(messages::Request { value: Some(request) }) = take_frame(&mut input).unwrap() else {
                let length = socket.read(&mut buffer).ok().filter(|&length| length > 0)?;
                input.extend(&buffer[..length]);
                continue;
            };
            is_mempool |= matches!(request, Request::CheckTx(_));
            if let Request::Flush(_) = request {
                if is_mempool {
                    self.process.lock().unflushed_check_count = 0;
                }
                append_frame(
                    &mut output,
                    &messages::Response { value: Some(Response::Flush(ResponseFlush {})) },
                );
                socket.write_all(&std::mem::take(&mut output)).ok()?;
            } else {
                append_frame(
                    &mut output,
                    &messages::Response { value: Some(self.serve_call(request, crash_count)?) },
                );
            }
        }
    }

    fn serve_call(&self, request: Request, crash_count: u64) -> Option<Response> {
        let (mut process, description) = (self.process.lock(), describe_call(&request));
        (process.crash_count == crash_count).then_some(())?;
        process.check_arrival(&request);
        let fault =
            process.faults.extract_if(.., |(call, _)| *call == description).next().map(|(_, fault)| fault);
        process.calls.push(description);
        process.requests.push(request.clone());
        self.changed.notify_all();
        match fault {
            Some(Fault::CrashBefore) => process.crash(),
            Some(Fault::Block) => {
                process.is_blocked = true;
                self.changed.wait_while(&mut process, |process| process.is_blocked);
            }
            _ => {}
        }
        let response = (process.crash_count == crash_count).then(|| process.handle_request(request));
        match fault {
            Some(Fault::Respond(response)) => return Some(*response),
            Some(Fault::CrashAfter) => process.crash(),
            _ => {}
        }
        response
    }

    pub fn inject_fault(&self, call: &'static str, fault: Fault) {
        self.process.lock().faults.push((call, fault));
    }

    pub fn resume(&self) {
        self.process.lock().is_blocked = false;
        self.changed.notify_all();
    }

    /// Crashes, and continues from `state`.
    pub fn restart_from(&self, state: State) {
        let mut process = self.process.lock();
        process.committed = state;
        process.crash();
        self.changed.notify_all();
    }

    /// Closes the connections, and keeps the check state.
    pub fn disconnect(&self) {
        let mut process = self.process.lock();
        let check_counter = process.check_counter;
        process.crash();
        process.check_counter = check_counter;
    }

    pub fn restart(&self) {
        self.restart_from(self.get_state());
    }

    pub fn get_state(&self) -> State {
        self.process.lock().committed.clone()
    }

    pub fn take_calls(&self) -> Vec<String> {
        std::mem::take(&mut self.process.lock().calls)
    }

    pub fn wait_for_call(&self, call: &str) {
        let is_missing = |process: &mut Process| !process.calls.iter().any(|other| other == call);
        let mut process = self.process.lock();
        let result =
            self.changed.wait_while_for(&mut process, is_missing, std::time::Duration::from_secs(60));
        assert!(!result.timed_out(), "no {call} in {:?}", process.calls);
    }
}

/// Dropping it checks that the mock saw no violation, and that every injected fault occurred.
pub struct Fixture {
    pub mock: Arc<Mock>,
    _directory: TempDir,
}

impl std::ops::Deref for Fixture {
    type Target = Mock;

    fn deref(&self) -> &Mock {
        &self.mock
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        let mut process = self.mock.process.lock();
        process.crash();
        if !thread::panicking() {
            assert_eq!(process.violations, [""; 0]);
            assert_eq!(Vec::from_iter(process.faults.iter().map(|(call, _)| *call)), [""; 0]);
        }
    }
}

/// Returns a ready node and its application.
pub fn start_node() -> (TestNode, Fixture) {
    start_node_with(r#"{"chain_id": "test"}"#, |_, _| {})
}

pub fn start_node_with(genesis_text: &str, prepare: impl FnOnce(&mut Options, &Mock)) -> (TestNode, Fixture) {
    let (mut options, fixture) = start_mock(genesis_text);
    prepare(&mut options, &fixture);
    let node = TestNode::start(options, Arc::default());
    node.wait_until_executed();
    (node, fixture)
}

/// Likewise, with the interval of the blocks' slots in place of a very long one.
pub fn start_node_with_block_interval() -> (TestNode, Fixture) {
    let (options, mock) = start_mock(r#"{"chain_id": "test"}"#);
    let chain = MemoryChain::default();
    *chain.block_interval.lock() = Some(std::time::Duration::from_millis(BLOCK_INTERVAL_MS));
    let node = TestNode::start(options, chain.into());
    node.wait_until_executed();
    (node, mock)
}

pub fn start_mock(genesis_text: &str) -> (Options, Fixture) {
    let directory = TempDir::new().unwrap();
    let options = create_options(directory.path(), genesis_text);
    let mock = Mock::listen(&options.address);
    (options, Fixture { mock, _directory: directory })
}

pub fn store_block(node: &TestNode, payloads: &[&str]) {
    node.store_block(&Vec::from_iter(payloads.iter().map(create_transaction)));
}

pub fn wait_for_problem(node: &TestNode, expected_text: &str) -> tiercert_application::Status {
    node.wait_until(|status| {
        status.problem.as_ref().is_some_and(|problem| problem.contains(expected_text)) && !status.is_ready()
    })
}
