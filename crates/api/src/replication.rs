//! The replication stream of one follower.
//!
//! Like a subscriber, it is a cursor and has no queue. It continues in any state but a shutdown, since the follower
//! verifies every frame, and judges its age by its own nonces.

use std::{convert::Infallible, sync::Arc};

use axum::body::Body;
use bytes::Bytes;
use futures::future::select_all;
use tiercert_types::{
    ClientId, Epoch, Height, Level, SavedCertificate,
    replication::{Frame, StreamRequest},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{
    client_budget::Lease,
    error::{ApiError, ErrorCode, Result},
    ledger::ListenerGuard,
    replication_frames::{Content, FrameCursor},
    state::ApiState,
    stream::HEARTBEAT_INTERVAL,
};

pub(crate) struct ReplicationStream {
    api: Arc<ApiState>,
    client: ClientId,
    /// The last block and the last full certificate that the follower has been sent.
    block_height: Height,
    full_height: Height,
    to_height: Height,
    /// The latest epoch that the follower knows, and its last height once that is loaded.
    epoch: Epoch,
    epoch_end: Option<Height>,
    sent_saved: (Epoch, Height),
    /// It waits for its block, so that a follower which lags constantly still gets certificates.
    next_saved: Option<SavedCertificate>,
    /// The frames with blocks or an epoch that are partly sent.
    cursor: Option<FrameCursor>,
    changes: [watch::Receiver<()>; 3],
    _guards: (Lease, [ListenerGuard; 3]),
}

impl ReplicationStream {
    pub fn new(api: Arc<ApiState>, client: ClientId, request: StreamRequest) -> Result<Self> {
        if request.from_height == Height::ZERO {
            return Err(ErrorCode::InvalidRequest.with_message("from_height must be at least 1"));
        }
        Ok(Self {
            _guards: (
                api.streams.lease_amount(client, 1)?,
                Level::ALL.map(|level| api.ledger.add_listener(level)),
            ),
            changes: Level::ALL.map(|level| api.waits.subscribe_stream(level)),
            block_height: request.from_height - 1,
            full_height: request.from_height - 1,
            to_height: request.to_height.unwrap_or(Height::MAX),
            epoch: request.epoch,
            epoch_end: None,
            sent_saved: Default::default(),
            next_saved: None,
            cursor: None,
            client,
            api,
        })
    }

    pub fn into_body(self) -> Body {
        Body::from_stream(futures::stream::unfold(Some(self), |stream| async move {
            let mut stream = stream?;
            match stream.wait_for_chunk().await {
                Ok(chunk) => (!chunk.is_empty()).then_some((Ok::<_, Infallible>(chunk), Some(stream))),
                // No frame can begin within another.
                Err(_) if stream.cursor.as_ref().is_some_and(FrameCursor::is_started) => None,
                Err(error) => Some((Ok(Frame::Error(error.to_string()).encode()), None)),
            }
        }))
    }

    /// Returns no bytes once `to_height` is sent.
    async fn wait_for_chunk(&mut self) -> Result<Bytes> {
        let heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
        loop {
            self.changes.iter_mut().for_each(watch::Receiver::mark_unchanged);
            if self.cursor.is_none()
                && let Some(frame) = self.load_frames().await?
            {
                return Ok(frame);
            }
            if let Some(cursor) = &mut self.cursor {
                let chunk = self.api.replication.read_chunk((&self.api.ledger, self.client), cursor).await?;
                self.cursor.take_if(|cursor| cursor.is_finished());
                return Ok(chunk);
            }
            if self.full_height >= self.to_height {
                return Ok(Bytes::new());
            }
            let changes = select_all(self.changes.iter_mut().map(|changes| Box::pin(changes.changed())));
            if timeout_at(heartbeat_at, changes).await.is_err() {
                return Ok(Frame::Heartbeat.encode());
            }
        }
    }

    /// Returns a certificate's frame, or sets `cursor`, unless there is nothing to send.
    async fn load_frames(&mut self) -> Result<Option<Bytes>> {
        let api = self.api.clone();
        let ApiState { ledger, replication, history, .. } = &*api;
        // An epoch is published before its blocks, so the epoch that is read next is that of these heights or later.
        let progress = ledger.get_progress();
        if progress.is_shutting_down() {
            return Err(ApiError::from_shutdown());
        }
        if self.epoch_end.is_none() && self.epoch < ledger.get_epoch_info().epoch {
            self.epoch_end =
                Some(history.get_epoch_proof(self.epoch + 1).await?.finality.header.get_height());
        }
        if self.epoch_end.take_if(|last_height| *last_height <= self.full_height).is_some() {
            self.epoch += 1;
            self.cursor =
                Some(replication.open_cursor((ledger, self.client), Content::EpochStart(self.epoch)).await?);
            return Ok(None);
        }
        if let Some(saved) = self.take_saved() {
            return Ok(Some(Frame::Saved(saved).encode()));
        }
        let epoch_end = self.epoch_end.unwrap_or(Height::MAX);
        let [last_block, last_full] = [Level::Preliminary, Level::Full]
            .map(|level| progress.get_height(level).min(epoch_end).min(self.to_height));
        if self.full_height < self.block_height.min(last_full) {
            self.full_height += 1;
            let full = history.get_finality(self.full_height, Level::Full).await?.full;
            return Ok(Some(Frame::Full(full.expect("the height has reached level full")).encode()));
        }
        if self.block_height >= last_block {
            return Ok(None);
        }
        let height = self.block_height + 1;
        self.cursor = replication.open_preliminary(ledger, height);
        if self.cursor.is_some() {
            self.block_height = height;
        } else if height <= last_full {
            // A higher block has become full and left memory since `progress`, and a change signals that.
            let cursor =
                replication.open_cursor((ledger, self.client), Content::Stored(height..=last_full)).await?;
            let Content::Stored(heights) = &cursor.content else {
                unreachable!("a cursor keeps its kind of content")
            };
            (self.block_height, self.full_height) = (*heights.end(), *heights.end());
            self.cursor = Some(cursor);
        }
        Ok(None)
    }

    fn take_saved(&mut self) -> Option<SavedCertificate> {
        let get_position = |saved: &SavedCertificate| (saved.epoch, saved.get_height());
        if self.next_saved.is_none() {
            self.next_saved =
                self.api.ledger.get_saved().filter(|saved| get_position(saved) > self.sent_saved);
        }
        let saved = self
            .next_saved
            .take_if(|saved| saved.epoch <= self.epoch && saved.get_height() <= self.full_height)?;
        self.sent_saved = get_position(&saved);
        Some(saved)
    }
}
