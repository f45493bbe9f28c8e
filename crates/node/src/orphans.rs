//! Resends the transactions that a validator had accepted when it left the set, until each is final or has expired.

use std::{sync::Arc, time::Duration};

use parking_lot::RwLock;
use tiercert_client::split_batches;
use tiercert_storage::Reader;
use tiercert_types::{ClientId, Genesis, Transaction, TransactionIndex};
use tokio::time::{sleep, timeout};

use crate::upstreams::Upstreams;

/// An upstream that has not taken all transactions by then is replaced, because it may delay them on purpose.
const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
/// After a refusal for overload, and after a failed upstream.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// An upstream may accept a transaction and drop it, so the next one gets it after this many block intervals.
const INCLUSION_INTERVAL_COUNT: u64 = 6;
/// The codes of the API that concern only the refused transaction.
const TRANSACTION_ERROR_CODES: [&str; 3] = ["expired", "too_large", "invalid_request"];

pub struct Orphans {
    /// In order of arrival.
    pub transactions: Vec<Transaction>,
    pub genesis: Arc<Genesis>,
    pub reader: Reader,
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
    pub upstreams: Upstreams,
}

impl Orphans {
    pub async fn resend_until_resolved(mut self) {
        let inclusion_time = Duration::from_millis(INCLUSION_INTERVAL_COUNT * self.genesis.block_interval_ms);
        // The peers come first, because a URL may be that of another leaver.
        for upstream in self.upstreams.get_url_count().. {
            self.remove_resolved();
            if self.transactions.is_empty() {
                return;
            }
            let is_sent = timeout(ROUND_TIMEOUT, self.send_transactions(upstream)).await == Ok(true);
            sleep(if is_sent { inclusion_time } else { RETRY_DELAY }).await;
        }
    }

    /// Only this node's own blocks count, and neither its clock nor the claim of an upstream.
    fn remove_resolved(&mut self) {
        let tip = self.reader.read_finality(self.reader.get_tip_height()).ok().flatten();
        let tip_time_ms = tip.map_or(0, |tip| self.genesis.get_slot_time_ms(tip.header.slot));
        self.transactions.retain(|transaction| {
            let (id, expires_at_ms) = (transaction.compute_id(), transaction.expires_at_ms);
            expires_at_ms > tip_time_ms
                && self.transaction_index.read().get_height(&id, expires_at_ms).is_none()
        });
    }

    /// Returns `false` if `upstream` has failed.
    async fn send_transactions(&self, upstream: usize) -> bool {
        let mut unsent = &self.transactions[..];
        while let Some(batch) = split_batches(unsent).next() {
            let Ok(results) = self.upstreams.forward_batch(upstream, batch, ClientId::default()).await else {
                return false;
            };
            let mut codes = results
                .iter()
                .map(|result| result.as_ref().err().map(|failure| failure.get_code().unwrap_or_default()));
            let is_retried =
                |code: &Option<&str>| code.is_some_and(|code| !TRANSACTION_ERROR_CODES.contains(&code));
            let handled_count = codes.clone().take_while(|code| !is_retried(code)).count();
            match codes.nth(handled_count).flatten() {
                None => {}
                Some("overloaded") => sleep(RETRY_DELAY).await,
                Some(_) => return false,
            }
            unsent = &unsent[handled_count..];
        }
        true
    }
}
