//! The operator's side of the control socket.

use std::{
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    os::unix::net::UnixStream,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};

use super::{
    tokens::{TOKEN_FILE, Tokens},
    wire::{MAX_LINE_BYTES, Request, Response, decode_line, encode_line},
};

/// Sends `request` to the validator that runs on `data_directory`, and waits up to `timeout` for its response.
pub fn send_request(data_directory: &Path, request: &Request, timeout: Duration) -> Result<Response> {
    let describe_absence =
        || format!("no validator is running on {} in this network namespace", data_directory.display());
    let tokens = Tokens::read_file(data_directory).map_err(|error| match error.kind() {
        ErrorKind::NotFound => anyhow!(describe_absence()),
        _ => anyhow!("cannot read {}: {error}", data_directory.join(TOKEN_FILE).display()),
    })?;
    let address = tokens.compute_socket_address(data_directory)?;
    let mut stream = UnixStream::connect_addr(&address).with_context(describe_absence)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(encode_line(tokens.request, request).as_bytes()).context("cannot send the request")?;
    let mut line = String::new();
    match BufReader::new(stream.take(MAX_LINE_BYTES)).read_line(&mut line) {
        Ok(0) => bail!("the validator has stopped without a response"),
        Ok(_) => decode_line(&line, tokens.response),
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            bail!("the validator has not responded within {} s", timeout.as_secs())
        }
        Err(error) => Err(error).context("cannot read the validator's response"),
    }
}
