//! A run with `--start-at`, whose hosts have no connection to each other, so that any of them can restart.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use tiercert_types::Hash;

use super::{TICK, concurrency::map_concurrently, session::Session, setup::ClusterDirectory};
use crate::{
    coordination::{Channel, Clock, ControlPort, Distribution},
    error::InputError,
    plan::Plan,
};

/// How often host 0 asks the other hosts for the secret before it draws one.
const SECRET_REQUEST_COUNT: u32 = 8;
/// How long a late host without data searches for a running validator.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
/// The number of validators of each other host that the search asks.
const SEARCH_SAMPLE_COUNT: usize = 3;

pub(super) fn check_settings(plan: &Plan, distribution: &Distribution) -> Result<(), InputError> {
    if plan.scenario.combine.share_width.is_none() {
        return Err(InputError(
            "with --start-at, all hosts need the same share width: run `tiercert calibrate` on one of them, and \
             pass --set combine.share_width=WIDTH to each"
                .into(),
        ));
    }
    if !plan.scenario.load.kind.is_random() {
        return Err(InputError(
            "--start-at does not work with load.kind = \"ledger_transfers\": a host that rejoins lacks its accounts' nonces".into(),
        ));
    }
    if distribution.is_over(&plan.scenario) {
        return Err(InputError("--start-at is so far in the past that the run is over".into()));
    }
    Ok(())
}

/// Fails unless another host runs a validator. Validators with empty disks cannot start a chain by themselves.
pub(super) fn find_running_cluster(
    plan: &Plan,
    own_host: usize,
    api_addresses: &[String],
) -> anyhow::Result<()> {
    let other_hosts = (0..plan.get_host_count()).filter(|&host| host != own_host);
    let sample =
        other_hosts.flat_map(|host| plan.list_host_validators(host).into_iter().take(SEARCH_SAMPLE_COUNT));
    let urls =
        Vec::from_iter(sample.map(|validator| format!("http://{}", api_addresses[validator as usize])));
    let start_time = Instant::now();
    let is_running = |url: &String| tiercert_devnet::fetch_diagnostics(url).is_some();
    while !map_concurrently(&urls, Duration::ZERO, is_running).contains(&true) {
        ensure!(
            start_time.elapsed() < SEARCH_TIMEOUT,
            InputError(
                "--start-at has passed, this host has no data of the run, and no other host runs its cluster: \
                 choose a later time, or omit --start-at to let the hosts agree on one"
                    .into()
            )
        );
        thread::sleep(TICK);
    }
    Ok(())
}

/// Returns the secret of the run with `run_id`, and the clock of host 0.
pub(super) fn join_run(
    session: &Session,
    distribution: &Distribution,
    plan: &Plan,
    directory: &ClusterDirectory,
    run_id: u64,
) -> anyhow::Result<(Hash, Arc<Clock>)> {
    let port = distribution.bind_control_port(run_id)?;
    let secret = match distribution.secret {
        Some(secret) => secret,
        None if directory.is_prepared() => directory.read_secret()?,
        None => obtain_secret(session, distribution, plan, &port)?,
    };
    Ok((secret, distribution.start_clock(Channel::new(port, secret, distribution.secret.is_none()))))
}

/// Asks the other hosts for the secret. Host 0 draws it if none of them has it, as at the first start.
fn obtain_secret(
    session: &Session,
    distribution: &Distribution,
    plan: &Plan,
    port: &ControlPort,
) -> anyhow::Result<Hash> {
    for request_count in 1.. {
        if let Some(secret) = port.fetch_secret() {
            return Ok(secret);
        }
        ensure!(!session.is_interrupted(), "interrupted");
        match request_count {
            _ if distribution.is_over(&plan.scenario) => break,
            SECRET_REQUEST_COUNT if distribution.host == 0 => {
                return Ok(Hash::compute(&[&rand::random::<[u8; 32]>()]));
            }
            SECRET_REQUEST_COUNT => tracing::info!("waiting for host 0 to send the secret of the run"),
            _ => {}
        }
    }
    bail!(
        "no host sent the secret of the run: host 0 must be running with the same seed and --start-at, and see this \
         host's UDP datagrams come from its address in the hosts file. Otherwise set TIERCERT_RUN_SECRET on every host"
    )
}
