//! Reads stored blocks: for peers that catch up, and for the transaction index.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use tiercert_protocol::{Envelope, MAX_ANSWER_BYTES};
use tiercert_storage::{Error, Reader};
use tiercert_types::{Epoch, EpochStart, Genesis, Height, PeerId, TransactionIndex};
use tokio::sync::mpsc;

use crate::completion::Completion;

/// How often an idle thread checks whether the driver has stopped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Indexes the blocks within the horizon of the tip. Also returns the damaged ones among them.
pub fn rebuild_transaction_index(
    genesis: &Genesis,
    reader: &Reader,
) -> Result<(TransactionIndex, Vec<Height>)> {
    let (mut index, tip_height) = (TransactionIndex::default(), reader.get_tip_height());
    let mut unindexed_heights = Vec::new();
    // After missed slots the horizon holds fewer blocks, and only earlier ones are pruned.
    let first_height =
        TransactionIndex::get_first_height(genesis, tip_height).max(reader.get_earliest_height());
    for height in first_height.iter_through(tip_height) {
        match reader.read_final(height) {
            Ok(Some(stored)) => {
                index.insert_block(&stored.block, genesis.get_slot_time_ms(stored.block.header.slot))
            }
            Ok(None) => {}
            Err(Error::Damaged { .. }) => unindexed_heights.push(height),
            Err(error) => return Err(error.into()),
        }
    }
    if let Some(first) = unindexed_heights.first() {
        tracing::warn!(
            count = unindexed_heights.len(),
            first = first.0,
            "recent blocks are damaged: this validator is not ready until peers have repaired them"
        );
    }
    Ok((index, unindexed_heights))
}

/// Returns the start of the latest stored epoch that is readable, unless that is epoch 0.
pub fn find_latest_epoch_start(reader: &Reader) -> Result<Option<Arc<EpochStart>>> {
    for epoch in Epoch(1).iter_through(reader.get_epoch()).rev() {
        match reader.read_epoch_start(epoch) {
            Err(Error::DamagedEpoch { .. }) => {}
            result => return Ok(result?.map(Arc::new)),
        }
    }
    Ok(None)
}

#[derive(Clone, Copy)]
struct Request {
    recipient: PeerId,
    epoch: Epoch,
    from_height: Height,
    block_count: u32,
}

/// Holds the latest request of each peer, so that peers take turns however often one of them asks.
#[derive(Default)]
struct RequestQueue {
    requests: Mutex<VecDeque<Request>>,
    arrival: Condvar,
}

impl RequestQueue {
    fn push(&self, request: Request) {
        let mut requests = self.requests.lock();
        match requests.iter_mut().find(|queued| queued.recipient == request.recipient) {
            Some(queued) => *queued = request,
            None => requests.push_back(request),
        }
        self.arrival.notify_one();
    }

    fn pop(&self, timeout: Duration) -> Option<Request> {
        let mut requests = self.requests.lock();
        self.arrival.wait_while_for(&mut requests, |requests| requests.is_empty(), timeout);
        requests.pop_front()
    }
}

pub struct History {
    requests: Arc<RequestQueue>,
}

impl History {
    pub fn start(reader: Reader, completions: mpsc::Sender<Completion>) -> Result<Self> {
        let requests = Arc::new(RequestQueue::default());
        let queue = requests.clone();
        crate::threads::spawn_thread("history", move || serve_requests(&reader, &queue, &completions))?;
        Ok(Self { requests })
    }

    pub fn request_blocks(&self, recipient: PeerId, epoch: Epoch, from_height: Height, block_count: u32) {
        self.requests.push(Request { recipient, epoch, from_height, block_count });
    }
}

/// Returns when the driver has stopped.
fn serve_requests(
    reader: &Reader,
    requests: &RequestQueue,
    completions: &mpsc::Sender<Completion>,
) -> Option<()> {
    while !completions.is_closed() {
        if let Some(request) = requests.pop(IDLE_TIMEOUT) {
            send_blocks(reader, &request, completions)?;
        }
    }
    None
}

fn send_blocks(reader: &Reader, request: &Request, completions: &mpsc::Sender<Completion>) -> Option<()> {
    let mut sent_bytes = 0;
    for height in request.from_height.iter_through(Height::MAX).take(request.block_count as usize) {
        let Ok(Some(encoded)) = reader.read_final_encoded(height) else { break };
        let Request { recipient, epoch, .. } = *request;
        let Ok(bytes) = Envelope::encode_stored(epoch, &encoded) else { break };
        completions.blocking_send(Completion::FinalBlock { recipient, epoch, bytes }).ok()?;
        sent_bytes += encoded.len();
        if sent_bytes >= MAX_ANSWER_BYTES {
            break;
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_that_repeats_its_request_gets_one_turn() {
        let queue = RequestQueue::default();
        for (peer, height) in (1..=100).map(|height| (1, height)).chain([(2, 7)]) {
            queue.push(Request {
                recipient: PeerId(tiercert_types::ByteArray([peer; _])),
                epoch: Epoch::ZERO,
                from_height: Height(height),
                block_count: 1,
            });
        }
        let served = std::iter::from_fn(|| queue.pop(Duration::ZERO));
        let served: Vec<_> =
            served.map(|request| (request.recipient.0.0[0], request.from_height.0)).collect();
        assert_eq!(served, [(1, 100), (2, 7)]);
    }
}
