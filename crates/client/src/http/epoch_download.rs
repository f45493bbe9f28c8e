//! The download of an epoch's proof, or for epoch 0 of the genesis, from one endpoint, which concurrent requests share.

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use parking_lot::Mutex;
use tiercert_types::Epoch;

use super::Failure;

type Download = BoxFuture<'static, Result<(), Failure>>;

/// Any request that waits for the download drives it, and the last one cancels it.
#[derive(Default)]
pub(super) struct EpochDownload(Mutex<Option<(Epoch, WeakShared<Download>)>>);

impl EpochDownload {
    /// Returns the running download of `epoch`, or else the one that `start` returns.
    pub fn join_or_start(&self, epoch: Epoch, start: impl FnOnce() -> Download) -> Shared<Download> {
        let mut latest = self.0.lock();
        let running =
            latest.as_ref().filter(|(other, _)| *other == epoch).and_then(|(_, download)| download.upgrade());
        running.filter(|download| download.peek().is_none()).unwrap_or_else(|| {
            let download = start().shared();
            *latest = download.downgrade().map(|download| (epoch, download));
            download
        })
    }
}
