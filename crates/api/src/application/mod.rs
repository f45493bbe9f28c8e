//! Connects a node's application to its published blocks and to its clients.

mod chain;
mod results;

use std::{io, sync::Arc};

use tiercert_application::{Application, Options, Progress};
use tiercert_types::{ApplicationCounters, ApplicationState, ClientId, Hash, Refusal, Transaction};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use self::chain::ApplicationChain;
pub(crate) use self::results::Results;
use crate::{
    command::{Command, CommandSender, wait_for_reply},
    error::{ErrorCode, Result},
    ledger::Ledger,
};

/// A running application. The [`Ledger`] does not keep it alive, and dropping it kills a child process.
pub struct ApplicationHost {
    pub(crate) application: Arc<Application>,
    pub(crate) results: Results,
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
        let host =
            Arc::new(Self { results: Results::new(application.clone(), chain), application, serves_queries });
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

    /// Passes `transaction` to the protocol thread if CheckTx accepts it. The order of the calls is kept.
    pub(crate) async fn submit_transaction(
        &self,
        id: Hash,
        transaction: Transaction,
        client: ClientId,
        commands: &CommandSender,
        deadline: Instant,
    ) -> Result<()> {
        self.ensure_ready()?;
        let ((check_sender, check), (reply, admission)) = (oneshot::channel(), oneshot::channel());
        let commands = commands.0.clone();
        self.application.check_transaction(id, transaction.clone(), move |outcome| {
            let command =
                outcome.map(|gas_wanted| Command::Submit { id, transaction, gas_wanted, client, reply });
            let _ = check_sender.send(command.map(|command| commands.try_send(command).is_ok()));
        });
        let is_queued = wait_for_reply("the application", deadline, check).await??;
        let admission = match is_queued {
            true => wait_for_reply("the protocol thread", deadline, admission).await?,
            false => Err(Refusal::Overloaded),
        };
        // Its rechecks would reserve the sender's nonce until it expires.
        Ok(admission.inspect_err(|_| self.application.withdraw_transaction(id))?)
    }
}
