//! One connection to an application.

use std::{io, time::Duration};

use bytes::BytesMut;
use socket2::{SockRef, TcpKeepalive};
use tendermint_proto::v0_38::abci::{self, request::Value as Request, response::Value as Response};
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, UnixStream, tcp, unix},
};

use super::{
    address::Address,
    frame::{ProtocolError, append_frame, take_frame},
    response::RawResponse,
};

const MIN_READ_BYTES: usize = 16 << 10;
/// FinalizeBlock has no timeout, so only keepalive probes reveal that the application's host has gone.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// After an error or a cancelled call, only [`Connection::wait_until_closed`] may be used.
pub struct Connection {
    reader: Reader,
    writer: Box<dyn AsyncWrite + Send + Unpin>,
}

struct Reader {
    half: ReadHalf,
    unparsed: BytesMut,
}

enum ReadHalf {
    Tcp(tcp::OwnedReadHalf),
    Unix(unix::OwnedReadHalf),
}

impl Connection {
    pub async fn open(address: &Address) -> io::Result<Self> {
        match address {
            Address::Unix(path) => {
                let (half, writer) = UnixStream::connect(path).await?.into_split();
                Ok(Self::new(ReadHalf::Unix(half), writer))
            }
            Address::Tcp { host, port } => {
                let stream = TcpStream::connect(format!("{host}:{port}")).await?;
                // Without a listener, the kernel connects a socket to itself if it draws `port` as the source port.
                if stream.local_addr()? == stream.peer_addr()? {
                    return Err(io::ErrorKind::ConnectionRefused.into());
                }
                stream.set_nodelay(true)?;
                let keepalive =
                    TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
                SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
                let (half, writer) = stream.into_split();
                Ok(Self::new(ReadHalf::Tcp(half), writer))
            }
        }
    }

    fn new(half: ReadHalf, writer: impl AsyncWrite + Send + Unpin + 'static) -> Self {
        Self { reader: Reader { half, unparsed: BytesMut::new() }, writer: Box::new(writer) }
    }

    pub async fn send_request(&mut self, request: Request) -> Result<Response, ProtocolError> {
        Ok(self.send_batch(vec![request]).await?.remove(0))
    }

    /// Sends `requests` and Flush, and returns one response for each of `requests`.
    pub async fn send_batch(&mut self, requests: Vec<Request>) -> Result<Vec<Response>, ProtocolError> {
        let (Self { reader, writer }, request_count) = (self, requests.len());
        let mut frames = Vec::new();
        for request in requests.into_iter().chain([Request::Flush(abci::RequestFlush {})]) {
            append_frame(&mut frames, &abci::Request { value: Some(request) });
        }
        let write_requests = async { Ok(writer.write_all(&frames).await?) };
        let read_responses = async {
            let mut responses = Vec::with_capacity(request_count);
            loop {
                match (reader.read_response().await?, responses.len() == request_count) {
                    (Response::Flush(_), true) => return Ok(responses),
                    (Response::Flush(_), false) | (_, true) => return Err(ProtocolError::UnexpectedResponse),
                    (response, false) => responses.push(response),
                }
            }
        };
        // A server whose responses nobody reads stops reading requests.
        Ok(tokio::try_join!(write_requests, read_responses)?.1)
    }

    /// Makes the connection usable again after [`ProtocolError::Exception`] for a single request.
    pub async fn read_flush_response(&mut self) -> Result<(), ProtocolError> {
        match self.reader.read_response().await? {
            Response::Flush(_) => Ok(()),
            _ => Err(ProtocolError::UnexpectedResponse),
        }
    }

    /// Returns when an idle connection fails. It may be cancelled.
    pub async fn wait_for_failure(&mut self) -> ProtocolError {
        self.reader.read_response().await.err().unwrap_or(ProtocolError::UnexpectedResponse)
    }

    /// Discards all input until the application closes the connection.
    pub async fn wait_until_closed(&mut self) {
        while self.reader.receive_bytes().await.is_ok() {
            self.reader.unparsed.clear();
        }
    }
}

impl Reader {
    async fn read_response(&mut self) -> Result<Response, ProtocolError> {
        loop {
            match take_frame(&mut self.unparsed)?.map(RawResponse::into_response) {
                Some(Some(Response::Exception(exception))) => {
                    return Err(ProtocolError::Exception(exception.error));
                }
                Some(response) => return response.ok_or(ProtocolError::UnexpectedResponse),
                None => self.receive_bytes().await?,
            }
        }
    }

    async fn receive_bytes(&mut self) -> Result<(), ProtocolError> {
        self.unparsed.reserve(MIN_READ_BYTES);
        let length = match &mut self.half {
            ReadHalf::Unix(half) => half.read_buf(&mut self.unparsed).await?,
            ReadHalf::Tcp(half) => {
                // A server without TCP_NODELAY holds back a response until the previous one is acknowledged, and a
                // delayed acknowledgement takes 40 ms.
                SockRef::from(half.as_ref()).set_tcp_quickack(true)?;
                half.read_buf(&mut self.unparsed).await?
            }
        };
        if length == 0 { Err(ProtocolError::Closed) } else { Ok(()) }
    }
}
