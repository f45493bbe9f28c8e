//! Starts the application, connects to it, and begins again after each failure.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::{
    sync::{Mutex, mpsc, watch},
    time::{Instant, sleep},
};

use crate::{
    abci::Connection,
    calls::{Call, MAX_QUEUED_CALLS, serve_calls},
    checks::serve_checks,
    error::{Failure, RequestError},
    executor::Executor,
    handshake::perform_handshake,
    process::ApplicationProcess,
    shared::Shared,
    status::Phase,
};

pub(crate) const LOCK_FILE: &str = "application.lock";
/// A refused local connection costs microseconds.
pub(crate) const CONNECT_INTERVAL: Duration = Duration::from_millis(20);
/// An application that listens within this time after its start causes no warning.
const STARTUP_GRACE: Duration = Duration::from_secs(1);
/// The delay before a restart doubles between these, until the application has run for the greater one.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(50);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);

/// The queues of one set of connections. They close when it fails, which answers every request in them.
#[derive(Clone)]
pub(crate) struct Queues {
    pub queries: mpsc::Sender<Call>,
    pub snapshots: mpsc::Sender<Call>,
}

pub(crate) struct Connections {
    consensus: Connection,
    mempool: Connection,
    pub query: Connection,
    pub snapshot: Connection,
}

impl Connections {
    /// Opens them in the order of CometBFT, on which a server may rely.
    pub async fn open<E>(mut open_connection: impl AsyncFnMut() -> Result<Connection, E>) -> Result<Self, E> {
        Ok(Self {
            query: open_connection().await?,
            snapshot: open_connection().await?,
            mempool: open_connection().await?,
            consensus: open_connection().await?,
        })
    }
}

pub(crate) struct Supervisor {
    pub shared: Arc<Shared>,
    pub queues: watch::Sender<Option<Queues>>,
}

impl Supervisor {
    /// Returns only if the application is a child whose state an operator must restore.
    pub async fn supervise_application(&self) {
        let (options, mut restart_delay) = (&self.shared.options, MIN_RESTART_DELAY);
        loop {
            let start_time = Instant::now();
            // Rule 2: a child is killed after any failure. Another process with an open block must close every connection.
            if let Some(command) = &options.command {
                let run_child = async {
                    let lock_path = options.results_directory.join(LOCK_FILE);
                    let mut process = ApplicationProcess::spawn(command, &options.address, &lock_path)?;
                    let mut connections = self.open_connections(|| process.check_running()).await?;
                    self.serve_connections(&mut connections).await
                };
                let Err(failure) = run_child.await;
                if failure.needs_restore() {
                    return self.report_failure(&failure, "Then restart the node");
                }
                self.report_failure(&failure, "The node restarts the application");
            } else {
                let Ok(mut connections) = self.open_connections(|| Ok::<(), Infallible>(())).await;
                let Err(failure) = self.serve_connections(&mut connections).await;
                let needs_restart =
                    failure.needs_restore() || self.shared.status.borrow().open_app_height.is_some();
                if needs_restart {
                    self.report_failure(&failure, "The node waits for a restart of the application");
                    let Connections { consensus, mempool, query, snapshot } = &mut connections;
                    for connection in [consensus, mempool, query, snapshot] {
                        connection.wait_until_closed().await;
                    }
                } else {
                    self.report_failure(&failure, "The node connects again");
                }
            }
            if start_time.elapsed() > MAX_RESTART_DELAY {
                restart_delay = MIN_RESTART_DELAY;
            }
            sleep(restart_delay).await;
            restart_delay = MAX_RESTART_DELAY.min(2 * restart_delay);
        }
    }

    fn report_failure(&self, failure: &Failure, next_step: &str) {
        let open_app_height =
            self.shared.status.borrow().open_app_height.filter(|_| !failure.needs_restore());
        let location =
            open_app_height.map(|app_height| format!("at app_height {app_height}, ")).unwrap_or_default();
        self.shared.report_problem(format!("{location}{failure}. {next_step}"));
        self.shared.status.send_modify(|status| {
            status.phase = if matches!(failure, Failure::Diverged { .. }) {
                Phase::Diverged
            } else {
                Phase::Disconnected
            };
            status.open_app_height = None;
            status.votes.clear();
            status.failure_count += 1;
        });
    }

    /// Tries until `check_process` fails. No connection is closed meanwhile, since some applications would exit.
    async fn open_connections<E>(
        &self,
        mut check_process: impl FnMut() -> Result<(), E>,
    ) -> Result<Connections, E> {
        let (address, start_time) = (&self.shared.options.address, Instant::now());
        let open_connection = async || loop {
            let error = match Connection::open(address).await {
                Ok(connection) => return Ok(connection),
                Err(error) => error,
            };
            check_process()?;
            if start_time.elapsed() > STARTUP_GRACE {
                self.shared
                    .report_problem(format!("cannot connect to the application at {address}: {error}"));
            }
            sleep(CONNECT_INTERVAL).await;
        };
        Connections::open(open_connection).await
    }

    async fn serve_connections(&self, connections: &mut Connections) -> Result<Infallible, Failure> {
        let (shared, Connections { consensus, mempool, query, snapshot }) = (&self.shared, connections);
        shared.status.send_modify(|status| (status.phase, status.problem) = (Phase::Handshake, None));
        let previous_app_height = shared.status.borrow().app_height;
        let position = perform_handshake(shared, consensus, query).await?;
        tracing::info!("the application continues after app_height {}", position.app_height);
        {
            let mut queue = shared.check_queue.lock();
            // The previous connection may have left checks without a response.
            queue.refuse_all(RequestError::NotReady);
            // Another height shows a restart, or a Commit whose response was lost.
            let is_reset = shared.options.command.is_some() || position.app_height != previous_app_height;
            queue.mempool.apply_handshake(is_reset);
        }

        let check_lock = &Mutex::new(());
        let (queries, query_queue) = mpsc::channel(MAX_QUEUED_CALLS);
        let (snapshots, snapshot_queue) = mpsc::channel(MAX_QUEUED_CALLS);
        self.queues.send_replace(Some(Queues { queries, snapshots }));
        let executor = Executor {
            shared,
            connection: consensus,
            check_lock,
            position,
            ignored_updates: Default::default(),
        };
        tokio::select! {
            result = executor.execute_blocks() => result,
            result = serve_checks(shared, check_lock, mempool) => result,
            never = serve_calls("query", &shared.options.address, query, query_queue) => match never {},
            never = serve_calls("snapshot", &shared.options.address, snapshot, snapshot_queue) => match never {},
        }
    }
}
