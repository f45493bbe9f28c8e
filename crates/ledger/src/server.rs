//! The ABCI socket server, with a thread for each connection.
//!
//! ABCI has no authentication: whoever reaches the socket can execute blocks.

use std::{
    io::{self, Read, Write},
    net::TcpListener,
    os::unix::net::UnixListener,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::Context;
use bytes::BytesMut;
use tiercert_application::abci::{Address, Response, append_frame, messages, take_frame};

use crate::ledger::Ledger;

const READ_BYTES: usize = 64 << 10;

/// Returns only with the first failure.
pub fn serve_ledger(ledger: Ledger, address: &Address) -> anyhow::Result<()> {
    let describe_failure = || format!("cannot listen on {address}");
    match address {
        Address::Unix(path) => {
            let listener = UnixListener::bind(path).with_context(describe_failure)?;
            serve_connections(ledger, move || Ok(listener.accept()?.0))
        }
        Address::Tcp { host, port } => {
            let listener = TcpListener::bind(format!("{host}:{port}")).with_context(describe_failure)?;
            serve_connections(ledger, move || {
                let (socket, _) = listener.accept()?;
                socket.set_nodelay(true).map(|()| socket)
            })
        }
    }
}

fn serve_connections<S: Read + Write + Send + 'static>(
    ledger: Ledger,
    accept_socket: impl Fn() -> io::Result<S> + Send + 'static,
) -> anyhow::Result<()> {
    let (ledger, (failures, first_failure)) = (Arc::new(ledger), mpsc::sync_channel(0));
    thread::spawn(move || {
        loop {
            let (ledger, failures) = (ledger.clone(), failures.clone());
            match accept_socket() {
                Ok(socket) => thread::spawn(move || {
                    serve_connection(&ledger, socket).or_else(|error| failures.send(error))
                }),
                Err(error) => {
                    return failures.send(anyhow::Error::new(error).context("cannot accept a connection"));
                }
            };
        }
    });
    Err(first_failure.recv()?)
}

/// A connection that closes or does not speak ABCI is no failure of the ledger.
fn serve_connection(ledger: &Ledger, mut socket: impl Read + Write) -> anyhow::Result<()> {
    let (mut input, mut read_buffer) = (BytesMut::new(), vec![0; READ_BYTES]);
    while let Ok(length @ 1..) = socket.read(&mut read_buffer) {
        input.extend_from_slice(&read_buffer[..length]);
        let mut requests = Vec::new();
        while let Some(frame) = take_frame(&mut input).transpose() {
            let Ok(messages::Request { value: Some(request) }) = frame else { return Ok(()) };
            requests.push(request);
        }
        let responses = ledger.handle_requests(requests).inspect_err(|error| {
            // The node shows the cause in its status.
            let exception = Response::Exception(messages::ResponseException { error: format!("{error:#}") });
            let _ = write_responses(&mut socket, vec![exception]);
        })?;
        if write_responses(&mut socket, responses).is_err() {
            break;
        }
    }
    Ok(())
}

fn write_responses(socket: &mut impl Write, responses: Vec<Response>) -> io::Result<()> {
    let mut frames = Vec::new();
    for response in responses {
        append_frame(&mut frames, &messages::Response { value: Some(response) });
    }
    socket.write_all(&frames)
}
