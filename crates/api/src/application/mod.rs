//! Connects a node's application to its published blocks and to its clients.

mod chain;
mod checks;
mod lost_results;
mod results;

use std::{collections::BTreeSet, io, sync::Arc};

use tiercert_application::{Application, Options, Progress};
use tiercert_types::{ApplicationCounters, ApplicationState, Height};
use tokio::sync::mpsc;

use self::{
    chain::ApplicationChain,
    lost_results::{find_unlisted_heights, get_last_result_height},
};
pub(crate) use self::{lost_results::encode_results_page, results::Results};
use crate::{
    command::Command,
    error::{ErrorCode, Result},
    ledger::Ledger,
};

/// A running application. The [`Ledger`] does not keep it alive, and dropping it kills a child process.
pub struct ApplicationHost {
    pub(crate) application: Arc<Application>,
    pub(crate) results: Results,
    chain: Arc<ApplicationChain>,
    pub(crate) serves_queries: bool,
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
            results: Results::new(application.clone(), chain.clone()),
            chain,
            application,
            serves_queries,
        });
        ledger.attach_application(&host.application);
        Ok(host)
    }

    pub fn get_application(&self) -> &Application {
        &self.application
    }

    /// Returns the first block that the application's `retain_height` and its two newest snapshots need. It blocks.
    pub async fn find_first_needed_height(&self) -> io::Result<Height> {
        let snapshots =
            self.application.list_snapshots(Default::default()).await.map_err(io::Error::other)?;
        let snapshot_heights = BTreeSet::from_iter(snapshots.iter().map(|snapshot| snapshot.height));
        let second_newest = snapshot_heights.into_iter().nth_back(1).unwrap_or(0);
        let app_height = second_newest.min(self.application.get_status().retain_height);
        match self.chain.find_executed_height(app_height) {
            _ if app_height < self.chain.get_initial_height() => Ok(Height(1)),
            // Only its parent shows that a block is the first with its `app_height`.
            Ok(height) => Ok(height - 1),
            Err(error) if error.get_code() == ErrorCode::Pruned => Ok(Height(1)),
            Err(error) => Err(io::Error::other(error.to_string())),
        }
    }

    /// Deletes the files that hold only results of pruned blocks. It blocks.
    pub fn prune_results(&self) -> io::Result<()> {
        let counters =
            self.chain.load_earliest_counters().map_err(|error| io::Error::other(error.to_string()))?;
        self.application.delete_results_below(counters.app_height)
    }

    /// Returns the heights of executed and certified blocks whose results a client has failed to read since the last call.
    pub fn take_unreadable_result_heights(&self) -> BTreeSet<u64> {
        self.results.lost_results.take_heights()
    }

    /// Returns some heights of retained blocks without results, from `*next_app_height` on, and advances that past them.
    /// The set is empty at the last block that is executed and certified. It blocks.
    pub fn find_missing_result_heights(&self, next_app_height: &mut u64) -> BTreeSet<u64> {
        let last_height = get_last_result_height(&self.application);
        let Ok(first_height) = self.chain.find_first_retained_app_height() else { return BTreeSet::new() };
        let heights =
            find_unlisted_heights(&self.application, first_height.max(*next_app_height)..=last_height);
        *next_app_height = (heights.last().unwrap_or(&last_height) + 1).max(*next_app_height);
        heights
    }

    pub(crate) fn ensure_ready(&self) -> Result<()> {
        let state = self.application.get_summary().state;
        match state {
            ApplicationState::Ready => Ok(()),
            _ => Err(ErrorCode::Syncing.with_message(format!("the node's application {state}"))),
        }
    }
}
