//! The validator's side of the control socket.

use std::{os::unix::net, path::Path, time::Duration};

use anyhow::{Context, Result};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{UnixListener, UnixStream},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    tokens::{TOKEN_FILE, Tokens},
    wire::{MAX_LINE_BYTES, Request, Response, decode_line, encode_line},
};

/// More than an operator has commands running. Further connections are closed.
const MAX_CONNECTION_COUNT: usize = 16;
/// A command sends its request as soon as it has connected.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// After a failed `accept`, as for a lack of file descriptors.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// An authenticated request. `reply` is closed once the operator's command has ended.
pub struct ControlCommand {
    pub request: Request,
    pub reply: oneshot::Sender<Response>,
}

pub struct ControlServer {
    listener: net::UnixListener,
    tokens: Tokens,
}

/// Any other user cannot read the tokens, and must not occupy a connection.
fn is_own_user_or_root(stream: &UnixStream) -> bool {
    // SAFETY: `geteuid` has no precondition.
    let own_user_id = unsafe { libc::geteuid() };
    stream.peer_cred().is_ok_and(|peer| [0, own_user_id].contains(&peer.uid()))
}

async fn serve_connection(
    mut stream: UnixStream,
    tokens: Tokens,
    commands: mpsc::Sender<ControlCommand>,
) -> Result<()> {
    let mut line = String::new();
    timeout(REQUEST_TIMEOUT, BufReader::new((&mut stream).take(MAX_LINE_BYTES)).read_line(&mut line))
        .await??;
    let request = decode_line(&line, tokens.request)?;
    let (reply, response) = oneshot::channel();
    commands.send(ControlCommand { request, reply }).await?;
    tokio::select! {
        response = response => stream.write_all(encode_line(tokens.response, response?).as_bytes()).await?,
        _ = stream.read_u8() => {}
    }
    Ok(())
}

impl ControlServer {
    /// The caller holds the lock of `data_directory`.
    pub fn bind(data_directory: &Path) -> Result<Self> {
        let tokens = Tokens::generate();
        let listener = net::UnixListener::bind_addr(&tokens.compute_socket_address(data_directory)?)
            .context("cannot listen on the control socket")?;
        listener.set_nonblocking(true)?;
        tokens
            .write_file(data_directory)
            .with_context(|| format!("cannot write {}", data_directory.join(TOKEN_FILE).display()))?;
        Ok(Self { listener, tokens })
    }

    /// Passes each request to `commands`, until the runtime ends.
    pub async fn serve_requests(self, commands: mpsc::Sender<ControlCommand>) -> Result<()> {
        let (listener, mut connections) = (UnixListener::from_std(self.listener)?, JoinSet::new());
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            while connections.try_join_next().is_some() {}
            if is_own_user_or_root(&stream) && connections.len() < MAX_CONNECTION_COUNT {
                connections.spawn(serve_connection(stream, self.tokens, commands.clone()));
            }
        }
    }
}
