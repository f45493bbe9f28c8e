//! Addresses, frames and one connection.

use std::{io, net::TcpListener, thread};

use bytes::BytesMut;
use tiercert_application::{
    abci::{
        Address, Connection, ProtocolError, Request, Response, append_frame,
        messages::{self, RequestEcho, ResponseEcho},
        take_frame,
    },
    testing::run_future,
};

#[test]
fn addresses_are_parsed_strictly() {
    for text in ["tcp://127.0.0.1:26658", "tcp://[::1]:1", "tcp://localhost:2", "unix:///run/app.sock"] {
        assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
    }
    for text in [
        "127.0.0.1:1",
        "tcp://host",
        "tcp://:1",
        "tcp://host:0",
        "unix://",
        &format!("unix://{}", "a".repeat(108)),
    ] {
        assert!(text.parse::<Address>().is_err(), "{text}");
    }
}

#[test]
fn frame_is_taken_only_when_complete_and_within_the_limit() {
    let (message, mut frame) = (RequestEcho { message: "x".repeat(300) }, Vec::new());
    append_frame(&mut frame, &message);
    let take = |bytes: &[u8]| take_frame::<RequestEcho>(&mut BytesMut::from(bytes));
    assert!((0..frame.len()).all(|length| take(&frame[..length]).unwrap().is_none()));
    assert_eq!(take(&frame).unwrap(), Some(message));
    assert!(matches!(take(&[0x80, 0x80, 0x80, 0x80, 8]), Err(ProtocolError::OversizedFrame(_))));
    assert!(matches!(take(&[0xff, 0xff, 0xff, 0xff, 7]), Ok(None)));
    assert!(matches!(take(&[0xff; 10]), Err(ProtocolError::Malformed(_))));
}

#[test]
fn batch_beyond_the_socket_buffers_completes() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("tcp://{}", listener.local_addr().unwrap()).parse().unwrap();
    let server = thread::spawn(move || {
        let (mut socket, mut input, mut buffer) =
            (listener.accept().unwrap().0, BytesMut::new(), vec![0; 1 << 16]);
        while let length @ 1.. = io::Read::read(&mut socket, &mut buffer).unwrap() {
            input.extend_from_slice(&buffer[..length]);
            while let Some(messages::Request { value }) = take_frame(&mut input).unwrap() {
                let response = match value {
                    Some(Request::Echo(RequestEcho { message })) => Response::Echo(ResponseEcho { message }),
                    _ => Response::Flush(Default::default()),
                };
                let mut frame = Vec::new();
                append_frame(&mut frame, &messages::Response { value: Some(response) });
                io::Write::write_all(&mut socket, &frame).unwrap();
            }
        }
    });
    let message = "x".repeat(1 << 20);
    let requests = vec![Request::Echo(RequestEcho { message: message.clone() }); 64];
    let responses =
        run_future(async { Connection::open(&address).await.unwrap().send_batch(requests).await.unwrap() });
    assert!(responses == vec![Response::Echo(ResponseEcho { message }); 64]);
    server.join().unwrap();
}
