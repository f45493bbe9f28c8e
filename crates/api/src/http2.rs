//! Lets the server reset one HTTP/2 stream, so that a client behind a proxy cannot end the proxy's connection.
//!
//! The library runs each stream as a task, and resets the stream when that task ends early.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::future::{AbortHandle, abortable};
use hyper::{body::Frame, rt::Executor};
use tokio::sync::oneshot;

use crate::budget::attach_guard;

tokio::task_local! {
    static STREAM_HANDLE: AbortHandle;
}

/// Returns the handle that resets the stream of the current task, or `None` for HTTP/1.
pub(crate) fn get_stream_handle() -> Option<AbortHandle> {
    STREAM_HANDLE.try_with(AbortHandle::clone).ok()
}

#[derive(Clone)]
pub(crate) struct StreamExecutor;

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for StreamExecutor {
    fn execute(&self, future: F) {
        let (future, handle) = abortable(future);
        tokio::spawn(STREAM_HANDLE.scope(handle, future));
    }
}

/// Yields each chunk, and its end, once the previous chunk is written. So the stream's task outlives its last chunk.
pub(crate) struct SequentialBody {
    body: Body,
    /// Its sender is dropped with the previous chunk.
    written: Option<oneshot::Receiver<()>>,
}

impl SequentialBody {
    pub fn new(body: Body) -> Self {
        Self { body, written: None }
    }
}

impl HttpBody for SequentialBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if let Some(written) = &mut self.written {
            let _ = ready!(Pin::new(written).poll(context));
            self.written = None;
        }
        Pin::new(&mut self.body).poll_frame(context).map_ok(|frame| {
            frame.map_data(|chunk| {
                let (sender, receiver) = oneshot::channel();
                self.written = Some(receiver);
                attach_guard(chunk, sender)
            })
        })
    }

    fn is_end_stream(&self) -> bool {
        self.written.is_none() && self.body.is_end_stream()
    }
}
