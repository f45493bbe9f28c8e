//! Host name resolution on a thread that exists only once a name needs it.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, mpsc},
    thread,
};

use mio::Waker;
use tiercert_types::ValidatorIndex;

/// The most addresses of one name that are dialled.
const MAX_ADDRESSES: usize = 4;

pub type Resolution = (ValidatorIndex, io::Result<Vec<SocketAddr>>);

/// The caller keeps at most one request per peer outstanding, which bounds both channels.
pub struct Resolver {
    waker: Arc<Waker>,
    worker: Option<Worker>,
}

struct Worker {
    requests: mpsc::Sender<(ValidatorIndex, String)>,
    resolutions: mpsc::Receiver<Resolution>,
}

impl Resolver {
    pub fn new(waker: Waker) -> Self {
        Self { waker: Arc::new(waker), worker: None }
    }

    pub fn request_addresses(&mut self, peer: ValidatorIndex, name: &str) -> io::Result<()> {
        let worker = match &mut self.worker {
            Some(worker) => worker,
            empty => empty.insert(spawn_worker(self.waker.clone())?),
        };
        worker.requests.send((peer, name.to_owned())).map_err(io::Error::other)
    }

    pub fn take_resolution(&self) -> Option<Resolution> {
        self.worker.as_ref()?.resolutions.try_recv().ok()
    }
}

fn spawn_worker(waker: Arc<Waker>) -> io::Result<Worker> {
    let (requests, request_receiver) = mpsc::channel::<(ValidatorIndex, String)>();
    let (resolution_sender, resolutions) = mpsc::channel();
    thread::Builder::new().name("resolver".into()).spawn(move || {
        for (peer, name) in request_receiver {
            let addresses = name.to_socket_addrs().map(|addresses| addresses.take(MAX_ADDRESSES).collect());
            if resolution_sender.send((peer, addresses)).is_err() || waker.wake().is_err() {
                break;
            }
        }
    })?;
    Ok(Worker { requests, resolutions })
}
