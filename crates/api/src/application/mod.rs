//! Connects a node's application to its published blocks and to its clients.

mod chain;
mod checks;
mod results;

use std::{io, sync::Arc};

use parking_lot::Mutex;
use tiercert_application::{Application, Options, Progress};
use tiercert_types::{ApplicationCounters, ApplicationState};
use tokio::sync::mpsc;

use self::chain::ApplicationChain;
pub(crate) use self::results::Results;
use crate::{
    command::Command,
    error::{ErrorCode, Result},
    ledger::Ledger,
};

/// A running application. The [`Ledger`] does not keep it alive, and dropping it kills a child process.
pub struct ApplicationHost {
    pub(crate) application: Arc<Application>,
    pub(crate) results: Results,
    pub(crate) serves_queries: bool,
    /// Keeps the checks of one request together, whichever HTTP thread it is on.
    check_order: Mutex<()>,
}

impl ApplicationHost {
    /// Call it before any publication to `ledger`, whose tip has `counters`.
    pub fn start(
        options: Options,
        serves_queries: bool,
        counters: ApplicationCounters,
        ledger: &Arc<Ledger>,
        commands: &mpsc::Sender<Command>,
    ) -> io::Result<Arc<Self>> {
        let chain = Arc::new(ApplicationChain::new(
            ledger.clone(),
            options.settings.initial_height,
            commands.downgrade(),
        ));
        let application = Arc::new(Application::start(options, chain.clone(), Progress::from(counters))?);
        let host = Arc::new(Self {
            results: Results::new(application.clone(), chain),
            application,
            serves_queries,
            check_order: Mutex::default(),
        });
        ledger.attach_application(&host.application);
        Ok(host)
    }

    pub fn get_application(&self) -> &Application {
        &self.application
    }

    pub(crate) fn ensure_ready(&self) -> Result<()> {
        let state = self.application.get_summary().state;
        match state {
            ApplicationState::Ready => Ok(()),
            _ => Err(ErrorCode::Syncing.with_message(format!("the node's application {state}"))),
        }
    }
}
