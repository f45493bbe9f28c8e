//! A minimal HTTP/1.1 and HTTP/2 client.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    HeaderMap, Request, Response,
    body::Incoming,
    client::conn::{http1, http2},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use tiercert_types::Finality;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::JoinHandle,
    time::timeout,
};

use crate::validator::Validator;

/// Turns a test that would hang into a failure.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub type TestRequest = Request<Full<Bytes>>;

pub fn build_request(method: &str, path: &str, body: impl Into<Bytes>) -> TestRequest {
    // The content type of a plain `curl -d`.
    let builder = Request::builder().header("content-type", "application/x-www-form-urlencoded");
    builder.method(method).uri(format!("http://localhost{path}")).body(Full::new(body.into())).unwrap()
}

pub fn build_get(path: &str) -> TestRequest {
    build_request("GET", path, "")
}

pub fn build_submission(query: &str, transaction: &impl Serialize) -> TestRequest {
    build_request("POST", &format!("/v1/transactions{query}"), serde_json::to_vec(transaction).unwrap())
}

pub async fn connect_http1(address: SocketAddr) -> http1::SendRequest<Full<Bytes>> {
    let socket = TcpStream::connect(address).await.unwrap();
    let (sender, connection) = http1::handshake(TokioIo::new(socket)).await.unwrap();
    tokio::spawn(connection);
    sender
}

/// `window_bytes` is the flow-control credit of each response.
pub async fn connect_http2(address: SocketAddr, window_bytes: u32) -> http2::SendRequest<Full<Bytes>> {
    let socket = TcpStream::connect(address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let mut builder = http2::Builder::new(TokioExecutor::new());
    builder.initial_stream_window_size(window_bytes);
    let (sender, connection) = builder.handshake(TokioIo::new(socket)).await.unwrap();
    tokio::spawn(connection);
    sender
}

/// Sends `text` on a connection with a small receive buffer.
pub async fn send_raw(validator: &Validator, text: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut socket = socket.connect(validator.address).await.unwrap();
    socket.write_all(text.as_bytes()).await.unwrap();
    socket
}

pub async fn read_until_closed(mut socket: TcpStream) -> String {
    let mut bytes = Vec::new();
    // A reset is also a close.
    let _ = timeout(TEST_TIMEOUT, socket.read_to_end(&mut bytes)).await.expect("the connection stayed open");
    String::from_utf8(bytes).unwrap()
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Reply {
    pub async fn read(response: Response<Incoming>) -> Self {
        let (parts, body) = response.into_parts();
        let bytes = timeout(TEST_TIMEOUT, body.collect()).await.unwrap().unwrap().to_bytes();
        Self {
            status: parts.status.as_u16(),
            headers: parts.headers,
            text: String::from_utf8(bytes.into()).unwrap(),
        }
    }

    #[track_caller]
    pub fn parse<T: DeserializeOwned>(&self, expected_status: u16) -> T {
        assert_eq!(self.status, expected_status, "{}", self.text);
        assert_eq!(self.headers["content-type"], "application/json");
        serde_json::from_str(&self.text).unwrap()
    }

    /// Returns the error's message.
    #[track_caller]
    pub fn assert_error(&self, expected_status: u16, expected_code: &str) -> String {
        let error = &self.parse::<Value>(expected_status)["error"];
        assert_eq!(error["code"], expected_code, "{error}");
        error["message"].as_str().unwrap().to_owned()
    }
}

async fn open_response(address: SocketAddr, request: TestRequest) -> Response<Incoming> {
    timeout(TEST_TIMEOUT, connect_http1(address).await.send_request(request)).await.unwrap().unwrap()
}

impl Validator {
    /// Sends `request` on a new connection, in the background.
    pub fn spawn_request(&self, request: TestRequest) -> JoinHandle<Reply> {
        let address = self.address;
        tokio::spawn(async move { Reply::read(open_response(address, request).await).await })
    }

    pub async fn send(&self, request: TestRequest) -> Reply {
        self.spawn_request(request).await.unwrap()
    }

    pub async fn get(&self, path: &str) -> Reply {
        self.send(build_get(path)).await
    }

    pub async fn open_stream(&self, request: TestRequest) -> EventStream {
        EventStream::new(open_response(self.address, request).await)
    }

    /// Returns the value of the sample `series`, a metric's name with its labels.
    pub async fn get_metric(&self, series: &str) -> Option<f64> {
        let text = self.get("/metrics").await.text;
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    pub async fn wait_for_submissions(&self, count: usize) {
        wait_until("the submissions", async || self.protocol.lock().submitted_ids.len() == count).await;
    }

    pub async fn wait_for_metric(&self, series: &str, expected: f64) {
        wait_until(series, async || self.get_metric(series).await == Some(expected)).await;
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TEST_TIMEOUT, poll).await.unwrap_or_else(|_| panic!("timeout while waiting for {description}"));
}

pub struct EventStream {
    pub headers: HeaderMap,
    body: Incoming,
    buffer: String,
}

impl EventStream {
    pub fn new(response: Response<Incoming>) -> Self {
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self { headers: response.headers().clone(), body: response.into_body(), buffer: String::new() }
    }

    /// Returns the next event or comment, or `None` at the end of the stream.
    pub async fn read_record(&mut self) -> Option<String> {
        loop {
            if let Some(end) = self.buffer.find("\n\n") {
                return Some(self.buffer.drain(..end + 2).as_str().trim_end().to_owned());
            }
            let frame = timeout(TEST_TIMEOUT, self.body.frame()).await.unwrap()?.unwrap();
            self.buffer.push_str(str::from_utf8(frame.data_ref().unwrap()).unwrap());
        }
    }

    async fn read_event(&mut self) -> String {
        let skip_heartbeats = async {
            loop {
                let record = self.read_record().await.expect("the stream ended");
                if !record.starts_with(':') {
                    return record;
                }
            }
        };
        timeout(TEST_TIMEOUT, skip_heartbeats).await.unwrap()
    }

    pub async fn expect_height(&mut self, height: u64) -> Finality {
        let event = self.read_event().await;
        let json = event.strip_prefix(&format!("id: {height}\ndata: "));
        let finality: Finality =
            serde_json::from_str(json.unwrap_or_else(|| panic!("{height}: {event}"))).unwrap();
        assert_eq!(finality.header.height, height);
        finality
    }

    pub async fn expect_error(mut self, expected_code: &str) {
        let event = self.read_event().await;
        let error: Value =
            serde_json::from_str(event.strip_prefix("event: error\ndata: ").expect(&event)).unwrap();
        assert_eq!(error["error"]["code"], expected_code);
        assert_eq!(self.read_record().await, None);
    }
}
