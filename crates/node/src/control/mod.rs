//! The channel through which an operator's command reaches the running validator.
//!
//! It is a Unix socket in Linux's abstract namespace. A socket file would outlast a crash, and break the tools that copy
//! a data directory. At each start the validator writes random tokens to a file that only its user can read. They name
//! the socket and authenticate both sides, so the permissions of that file decide who may send a command.
//!
//! A connection carries one request and one response, each a line of JSON. Closing it early abandons the request.

mod client;
mod server;
mod tokens;
mod wire;

pub use client::send_request;
pub(crate) use server::{ControlCommand, ControlServer};
pub use wire::{ForceRequest, Reply, Request, Response};

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};

    use tempfile::TempDir;
    use tokio::sync::mpsc;

    use super::{
        tokens::{TOKEN_FILE, Tokens},
        *,
    };

    async fn request_undo(data_directory: &Path) -> Result<Response, String> {
        let path = data_directory.to_owned();
        let send = move || send_request(&path, &Request::UndoDrain, Duration::from_secs(60));
        tokio::task::spawn_blocking(send).await.unwrap().map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn both_sides_need_the_tokens_of_the_validators_own_directory() {
        let [original, copy] = [(); 2].map(|()| TempDir::new().unwrap());
        let token_path = original.path().join(TOKEN_FILE);
        fs::write(&token_path, "restored").unwrap();
        let (sender, mut commands) = mpsc::channel(1);
        tokio::spawn(ControlServer::bind(original.path()).unwrap().serve_requests(sender));
        tokio::spawn(async move {
            while let Some(command) = commands.recv().await {
                command.reply.send(Ok(Reply::Done)).unwrap();
            }
        });
        assert_eq!(fs::metadata(&token_path).unwrap().permissions().mode() & 0o777, 0o600);
        let tokens = Tokens::read_file(original.path()).unwrap();
        let (mut wrong_request, mut wrong_response) = (tokens, tokens);
        (wrong_request.request, wrong_response.response) = (tokens.response, tokens.request);
        for (directory, tokens, expected) in [
            (&copy, tokens, "no validator is running"),
            (&original, wrong_request, "without a response"),
            (&original, wrong_response, "wrong token"),
        ] {
            tokens.write_file(directory.path()).unwrap();
            let error = request_undo(directory.path()).await.unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
        tokens.write_file(original.path()).unwrap();
        assert_eq!(request_undo(original.path()).await, Ok(Ok(Reply::Done)));
    }
}
