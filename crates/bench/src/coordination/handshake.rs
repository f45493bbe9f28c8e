//! Connects every host to host 0, which checks that all have the same build and settings.
//!
//! Host 0 admits a host by a MAC under the user's secret or, without such a secret, by its source address.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use ring::hmac;
use serde_json::Value;
use tiercert_types::Hash;

use super::{
    barrier::Coordinator,
    distribution::Distribution,
    wire::{configure_stream, read_frame, write_frame},
};
use crate::error::InputError;

const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const MAX_PENDING_HANDSHAKES: usize = 64;
const MAX_LISTED_DIFFERENCES: usize = 10;

type Nonce = [u8; 16];
/// The secret that host 0 has drawn, if the user gave none, or the differences between the hosts.
type Welcome = Result<Option<Hash>, String>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    host: usize,
    nonce_mac: Option<Vec<u8>>,
    settings_json: String,
}

/// Returns the connections of this host and the secret of the session, once every host has joined with equal
/// `settings`.
pub(crate) fn join_hosts(
    distribution: &Distribution,
    settings: &Value,
    is_interrupted: &AtomicBool,
) -> anyhow::Result<(Coordinator, Hash)> {
    let mut timer = JoinTimer { start_time: Instant::now(), log_time: Instant::now(), is_interrupted };
    let (streams, secret) = match distribution.host {
        0 => accept_hosts(distribution, settings, &mut timer)?,
        _ => connect_to_first_host(distribution, settings, &mut timer)?,
    };
    Ok((Coordinator::start(distribution.host, streams)?, secret))
}

struct JoinTimer<'a> {
    start_time: Instant,
    log_time: Instant,
    is_interrupted: &'a AtomicBool,
}

impl JoinTimer<'_> {
    fn check_deadline(&mut self, awaited: &str) -> anyhow::Result<()> {
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted");
        ensure!(
            self.start_time.elapsed() < JOIN_TIMEOUT,
            "waited {JOIN_TIMEOUT:?} for {awaited}: start the same command on every host"
        );
        if self.log_time.elapsed() >= LOG_INTERVAL {
            tracing::info!("waiting for {awaited}");
            self.log_time = Instant::now();
        }
        Ok(())
    }
}

fn accept_hosts(
    distribution: &Distribution,
    settings: &Value,
    timer: &mut JoinTimer,
) -> anyhow::Result<(BTreeMap<usize, TcpStream>, Hash)> {
    let address = distribution.get_bind_address(0, distribution.hosts[0].base_port);
    let listener = TcpListener::bind(address).with_context(|| format!("cannot bind TCP {address}"))?;
    listener.set_nonblocking(true)?;
    let mut joined = BTreeMap::new();
    thread::scope(|scope| {
        let mut handshakes = Vec::new();
        while joined.len() + 1 < distribution.hosts.len() {
            let absent = (1..distribution.hosts.len()).filter(|host| !joined.contains_key(host));
            timer.check_deadline(&format!("hosts {:?}", Vec::from_iter(absent)))?;
            while handshakes.len() < MAX_PENDING_HANDSHAKES
                && let Ok((stream, peer)) = listener.accept()
            {
                handshakes.push(scope.spawn(move || {
                    let result = admit_host(distribution, &stream, peer);
                    let (host, settings) =
                        result.inspect_err(|error| tracing::warn!("refused {peer}: {error:#}")).ok()?;
                    Some((host, (stream, settings)))
                }));
            }
            thread::sleep(POLL_INTERVAL);
            let finished = handshakes.extract_if(.., |handshake| handshake.is_finished());
            joined.extend(
                finished.filter_map(|handshake| handshake.join().expect("a handshake does not panic")),
            );
        }
        anyhow::Ok(())
    })?;
    // The next command of another host must not reach this one.
    drop(listener);

    let secret = distribution.secret.unwrap_or_else(|| Hash::compute(&[&rand::random::<[u8; 32]>()]));
    let welcome: Welcome = compare_settings(settings, joined.iter().map(|(&host, (_, other))| (host, other)))
        .map(|()| distribution.secret.is_none().then_some(secret));
    for (stream, _) in joined.values() {
        // The first barrier reports a host that has gone.
        let _ = write_frame(stream, &welcome);
    }
    welcome.map_err(InputError)?;
    Ok((joined.into_iter().map(|(host, (stream, _))| (host, stream)).collect(), secret))
}

fn create_key(secret: Hash) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &Hash::compute(&[b"handshake", &secret.0]).0)
}

/// Returns the index and the settings of the host at the other end of `stream`.
fn admit_host(
    distribution: &Distribution,
    stream: &TcpStream,
    peer: SocketAddr,
) -> anyhow::Result<(usize, Value)> {
    configure_stream(stream)?;
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let nonce: Nonce = rand::random();
    write_frame(stream, &nonce)?;
    let Hello { host, nonce_mac, settings_json } = read_frame(stream)?;
    let has_listed_address = || {
        let listed = distribution.get_control_address(host).ip();
        listed == peer.ip() || (listed.is_loopback() && peer.ip().is_loopback())
    };
    let refusal = match (distribution.secret, nonce_mac) {
        _ if !(1..distribution.hosts.len()).contains(&host) => {
            Some(format!("the hosts file of host 0 has no host {host}"))
        }
        (Some(secret), Some(mac)) if hmac::verify(&create_key(secret), &nonce, &mac).is_ok() => None,
        (None, None) if has_listed_address() => None,
        (None, None) => Some(format!(
            "host {host} connects from {}, which is not its address in the hosts file: correct --host or the \
             file, or set TIERCERT_RUN_SECRET on every host",
            peer.ip()
        )),
        _ => Some(format!("TIERCERT_RUN_SECRET differs between hosts 0 and {host}")),
    };
    if let Some(message) = refusal {
        write_frame(stream, &Welcome::Err(message.clone()))?;
        bail!(message);
    }
    Ok((host, serde_json::from_str(&settings_json)?))
}

fn connect_to_first_host(
    distribution: &Distribution,
    settings: &Value,
    timer: &mut JoinTimer,
) -> anyhow::Result<(BTreeMap<usize, TcpStream>, Hash)> {
    let address = distribution.get_control_address(0);
    let send_hello = || -> io::Result<TcpStream> {
        let stream = TcpStream::connect_timeout(&address, HANDSHAKE_TIMEOUT)?;
        configure_stream(&stream)?;
        stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        let nonce: Nonce = read_frame(&stream)?;
        let nonce_mac =
            distribution.secret.map(|secret| hmac::sign(&create_key(secret), &nonce).as_ref().to_vec());
        write_frame(
            &stream,
            &Hello { host: distribution.host, nonce_mac, settings_json: settings.to_string() },
        )?;
        Ok(stream)
    };
    let stream = loop {
        match send_hello() {
            Ok(stream) => break stream,
            Err(error) => timer.check_deadline(&format!("host 0 at TCP {address} ({error})"))?,
        }
        thread::sleep(POLL_INTERVAL);
    };
    stream.set_read_timeout(Some(POLL_INTERVAL))?;
    let is_pending =
        |error: io::Error| matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted);
    while stream.peek(&mut [0]).is_err_and(is_pending) {
        timer.check_deadline("the other hosts, which the log of host 0 lists")?;
    }
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let welcome: Welcome = read_frame(&stream).context("host 0 stopped before all hosts had joined")?;
    let secret = distribution.secret.or(welcome.map_err(InputError)?).context("host 0 sent no secret")?;
    Ok(([(0, stream)].into(), secret))
}

/// The error names each key in which a host differs from host 0, with both values.
fn compare_settings<'a>(
    expected: &Value,
    others: impl Iterator<Item = (usize, &'a Value)>,
) -> Result<(), String> {
    let mut hosts_by_difference = BTreeMap::<String, Vec<usize>>::new();
    for (host, settings) in others {
        for difference in list_differences("", expected, settings) {
            hosts_by_difference.entry(difference).or_default().push(host);
        }
    }
    let lines =
        hosts_by_difference.iter().map(|(difference, hosts)| format!("\n  hosts {hosts:?}: {difference}"));
    match String::from_iter(lines.take(MAX_LISTED_DIFFERENCES)) {
        lines if lines.is_empty() => Ok(()),
        lines => Err(format!("every host needs the executable, files and options of host 0:{lines}")),
    }
}

fn list_differences(path: &str, expected: &Value, actual: &Value) -> Vec<String> {
    match (expected, actual) {
        _ if expected == actual => Vec::new(),
        (Value::Object(left), Value::Object(right)) => BTreeSet::from_iter(left.keys().chain(right.keys()))
            .into_iter()
            .flat_map(|key| list_differences(&format!("{path}.{key}"), &expected[key], &actual[key]))
            .collect(),
        (Value::Array(left), Value::Array(right)) => (0..left.len().max(right.len()))
            .flat_map(|index| list_differences(&format!("{path}.{index}"), &expected[index], &actual[index]))
            .collect(),
        _ => vec![format!("`{}` is {actual}, not {expected}", path.trim_start_matches('.'))],
    }
}
