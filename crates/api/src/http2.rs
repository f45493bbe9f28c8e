//! Serves HTTP/2 so that a client behind a proxy cannot end the proxy's connection.
//!
//! It uses `h2` directly, because `hyper` cannot disable the budget for small DATA frames. Each stream runs as a task,
//! and is reset when that task ends early.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::SystemTime,
};

use axum::{
    BoxError,
    body::{Body, HttpBody},
    http::{HeaderMap, Request, Response, StatusCode, header},
};
use bytes::Bytes;
use futures::future::{AbortHandle, abortable};
use h2::{Reason, RecvStream, SendStream, server::SendResponse};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::sync::oneshot;

use crate::{
    budget::attach_guard,
    frame_filter::MAX_HEADER_LIST_BYTES,
    socket::{EndedRequests, MAX_RETAINED_RESETS, MeteredSocket},
};

/// Bounds a request's header, and the response data that is buffered for a connection or an HTTP/2 stream.
pub(crate) const BUFFER_BYTES: usize = 16 << 10;
const MAX_HTTP2_STREAMS: u32 = 16_384;
/// The receive window of a connection, and of each stream.
const WINDOW_BYTES: u32 = 1 << 20;

tokio::task_local! {
    static STREAM_HANDLE: AbortHandle;
}

/// Returns the handle that resets the stream of the current task, or `None` for HTTP/1.
pub(crate) fn get_stream_handle() -> Option<AbortHandle> {
    STREAM_HANDLE.try_with(AbortHandle::clone).ok()
}

pub(crate) async fn serve_http2<F: Future<Output = io::Result<Response<Body>>> + Send + 'static>(
    socket: MeteredSocket,
    ended_requests: &EndedRequests,
    service: impl Fn(Request<Body>) -> F,
) -> Result<(), h2::Error> {
    let connection = h2::server::Builder::new()
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_concurrent_streams(MAX_HTTP2_STREAMS)
        .max_header_list_size(MAX_HEADER_LIST_BYTES as u32)
        .max_pending_accept_reset_streams(MAX_HTTP2_STREAMS as usize)
        .max_concurrent_reset_streams(MAX_RETAINED_RESETS)
        .max_send_buffer_size(BUFFER_BYTES)
        // Both limits count over the life of a connection, which a proxy shares. The socket charges resets and frames.
        .max_local_error_reset_streams(None)
        .data_frame_budget(usize::MAX)
        .handshake(socket)
        .await?;
    let mut connection = ClosingConnection(connection);
    poll_fn(|context| {
        while let Poll::Ready(stream) = connection.0.poll_accept(context)? {
            let Some((request, responder)) = stream else { return Poll::Ready(Ok(())) };
            let remaining_bytes = parse_content_length(request.headers());
            let expectation =
                request.headers().get(header::EXPECT).filter(|_| !request.body().is_end_stream());
            let expects_continue =
                expectation.is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"100-continue"));
            let response = service(request.map(|stream| Body::new(RequestBody { stream, remaining_bytes })));
            let (future, handle) = abortable(send_response(responder, response, expects_continue));
            tokio::spawn(STREAM_HANDLE.scope(handle, future));
        }
        ended_requests.finish_poll();
        Poll::Pending
    })
    .await
}

/// Sends GOAWAY when it is dropped, for any reason, so that a proxy knows which requests it may repeat.
struct ClosingConnection(h2::server::Connection<MeteredSocket, Bytes>);

impl Drop for ClosingConnection {
    /// One poll writes the frame unless the socket is full, and a client that does not read must not delay the close.
    fn drop(&mut self) {
        self.0.abrupt_shutdown(Reason::NO_ERROR);
        let _ = self.0.poll_closed(&mut Context::from_waker(Waker::noop()));
    }
}

/// Drops `response` or its body as soon as the stream is reset.
async fn send_response(
    mut responder: SendResponse<Bytes>,
    response: impl Future<Output = io::Result<Response<Body>>>,
    expects_continue: bool,
) -> Result<(), BoxError> {
    // A request that is refused at once gets no 100.
    let reset = async {
        if expects_continue {
            responder.send_informational(Response::builder().status(StatusCode::CONTINUE).body(())?)?;
        }
        Err(h2::Error::from(poll_fn(|context| responder.poll_reset(context)).await?).into())
    };
    let response = tokio::select! {
        biased;
        response = response => response,
        result = reset => return result,
    };
    let (mut parts, mut body) =
        response.inspect_err(|_| responder.send_reset(Reason::INTERNAL_ERROR))?.into_parts();
    parts.headers.insert(header::DATE, httpdate::fmt_http_date(SystemTime::now()).try_into()?);
    let (is_written, content_length) = (body.is_end_stream(), parse_content_length(&parts.headers));
    let stream = responder.send_response(Response::from_parts(parts, ()), is_written)?;
    let (mut response, mut sent_bytes) = (ResponseStream { stream, is_written }, 0);
    while !response.is_written {
        let stream = &mut response.stream;
        let frame = tokio::select! {
            biased;
            reason = poll_fn(|context| stream.poll_reset(context)) => return Err(h2::Error::from(reason?).into()),
            frame = body.frame() => frame,
        };
        let frame = frame.transpose().inspect_err(|_| stream.send_reset(Reason::INTERNAL_ERROR))?;
        let has_ended = frame.is_none() || body.is_end_stream();
        // No response has trailers.
        let chunk = frame.and_then(|frame| frame.into_data().ok()).unwrap_or_default();
        sent_bytes += chunk.len() as u64;
        // HAProxy delays the last chunk by 200 ms if a separate frame ends the stream.
        let is_last = has_ended || content_length == Some(sent_bytes);
        let (sender, written) = oneshot::channel::<()>();
        stream.send_data(attach_guard(chunk, sender), is_last)?;
        // The library queues the chunk until the stream has credit, and the task must remain to be aborted.
        let _ = written.await;
        response.is_written = is_last;
    }
    Ok(())
}

fn parse_content_length(headers: &HeaderMap) -> Option<u64> {
    headers.get(header::CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

/// Resets its stream if it is dropped early. The library does that only until the last chunk is queued.
struct ResponseStream {
    stream: SendStream<Bytes>,
    is_written: bool,
}

impl Drop for ResponseStream {
    fn drop(&mut self) {
        if !self.is_written {
            self.stream.send_reset(Reason::CANCEL);
        }
    }
}

struct RequestBody {
    stream: RecvStream,
    /// The unread part of `Content-Length`.
    remaining_bytes: Option<u64>,
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(chunk) = ready!(self.stream.poll_data(context)?) else { return Poll::Ready(None) };
        self.stream.flow_control().release_capacity(chunk.len())?;
        self.remaining_bytes =
            self.remaining_bytes.map(|byte_count| byte_count.saturating_sub(chunk.len() as u64));
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining_bytes.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}
