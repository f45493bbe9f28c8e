//! Joins the nonces that followers post, so that the protocol thread's work does not depend on their number.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tiercert_types::{Hash, NoncePath, NonceTree, replication::NonceReceipt};
use tokio::{sync::oneshot, time::sleep};

use crate::{
    command::{Command, CommandSender},
    error::{ApiError, ErrorCode, Result},
};

/// A batch collects nonces for this long after its first one.
const BATCH_DELAY: Duration = Duration::from_millis(20);
/// Enough for 10,000 followers of one node.
const MAX_BATCH_LENGTH: usize = 1024;

type BatchResult = Result<Arc<(NonceTree, NonceReceipt)>>;

struct Batch {
    nonces: Vec<Hash>,
    result: Shared<BoxFuture<'static, BatchResult>>,
}

/// Holds the batch that is collecting nonces, if any.
#[derive(Clone, Default)]
pub(crate) struct NonceBatcher(Arc<Mutex<Option<Batch>>>);

impl NonceBatcher {
    /// Returns once a final block covers `nonce`, or the protocol has dropped it.
    pub async fn wait_for_receipt(&self, nonce: Hash, commands: &CommandSender) -> Result<NonceReceipt> {
        let (index, result) = self.insert_nonce(nonce, commands)?;
        let (tree, receipt) = &*result.await?;
        let upper = NoncePath { nonce: tree.get_root(), siblings: receipt.path.clone() };
        Ok(NonceReceipt { height: receipt.height, path: tree.build_path(index, &upper).siblings })
    }

    fn insert_nonce(
        &self,
        nonce: Hash,
        commands: &CommandSender,
    ) -> Result<(usize, impl Future<Output = BatchResult> + use<>)> {
        let mut open_batch = self.0.lock();
        let batch = open_batch.get_or_insert_with(|| {
            let task = tokio::spawn(self.clone().relay_batch(commands.clone()));
            let result = task.map(|result| result.unwrap_or_else(|_| Err(ApiError::from_shutdown())));
            Batch { nonces: Vec::new(), result: result.boxed().shared() }
        });
        if batch.nonces.len() == MAX_BATCH_LENGTH {
            let message = format!("the node is at its limit of {MAX_BATCH_LENGTH} nonces in {BATCH_DELAY:?}");
            return Err(ErrorCode::Overloaded.with_message(message));
        }
        batch.nonces.push(nonce);
        Ok((batch.nonces.len() - 1, batch.result.clone()))
    }

    async fn relay_batch(self, commands: CommandSender) -> BatchResult {
        sleep(BATCH_DELAY).await;
        let mut nonces = self.0.lock().take().expect("only this task closes its batch").nonces;
        let last_nonce = nonces.pop().expect("a batch opens with a nonce");
        let (tree, (reply, receipt)) = (NonceTree::new(nonces, last_nonce), oneshot::channel());
        commands.send(Command::RelayNonce { nonce: tree.get_root(), reply }).await?;
        match receipt.await {
            Ok(receipt) => Ok(Arc::new((tree, receipt))),
            Err(_) => Err(ErrorCode::Timeout.with_message("no final block has covered the nonce in time")),
        }
    }
}
