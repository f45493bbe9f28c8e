//! `dkg`: runs a node of the setup chain until its key ceremony has ended, and then sets the validator up.

use std::{
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use clap::Args;
use tiercert_client::Endpoints;
use tiercert_config::{InitOptions, SetupChain, SetupChainOptions};
use tiercert_dkg::{CeremonyStatus, ChangeStatus, ChangeSummary, Step};
use tiercert_node::control::{Request, send_request};
use tiercert_types::{Epoch, EpochInfo, EpochStart, State, Status};

use crate::setup::{ChainArguments, NodeArguments, report_initialization};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const APPROVAL_TIMEOUT: Duration = Duration::from_secs(60);
/// After the ceremony, the node serves the operators that are behind for at most this long, which allows for a reboot.
const MAX_SERVING_TIME: Duration = Duration::from_secs(600);
/// Without a quorum, most operators have left.
const NO_QUORUM_SERVING_TIME: Duration = Duration::from_secs(20);
/// A start of the node takes less.
const POLL_WARNING_DELAY: Duration = Duration::from_secs(10);
/// It goes on for this many surveys after all attesters have voted with the new keys, so that the others see that too.
const SERVING_SURVEY_COUNT: u64 = 2;
const MAX_LISTED_COUNT: usize = 20;

#[derive(Args)]
pub struct DkgArguments {
    /// The validator's directory, with the keys from `keygen`. It receives config.toml, genesis.json and share.key.
    #[arg(long, default_value = ".")]
    pub dir: PathBuf,
    #[command(flatten)]
    chain: ChainArguments,
    /// The operators that must take part. Each other one counts among the f faults until a change gives it a share
    /// [default: all].
    #[arg(long, value_name = "COUNT")]
    min_attestations: Option<usize>,
    /// Give a repetition of the ceremony with the same keys and options a number of its own.
    #[arg(long, default_value_t = 1, value_name = "NUMBER")]
    attempt: u32,
    #[command(flatten)]
    node: NodeArguments,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

/// Killed on drop, which a node survives at any time.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn run_dkg(
    DkgArguments { dir, chain, min_attestations, attempt, node, json }: DkgArguments,
) -> anyhow::Result<()> {
    let (roster, settings) = (tiercert_config::read_roster(&chain.roster)?, chain.create_settings(0)?);
    let init = InitOptions {
        directory: dir.clone(),
        genesis: PathBuf::new(),
        share: PathBuf::new(),
        data_dir: node.data_dir,
        listen_address: node.listen_address,
        api_address: node.api_address,
        application: node.application.into_config(chain.application_genesis),
    };
    let setup = SetupChain::prepare(SetupChainOptions { roster, settings, min_attestations, attempt, init })?;
    for index in 0..setup.genesis.validators.len() {
        tracing::info!("{}", describe_operator(&setup, index));
    }
    let summary = ChangeSummary::new(&setup.approved_change.change, &EpochInfo::from(&*setup.genesis));
    summary.list_warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
    tracing::info!(
        "the setup chain is {}: another roster or other options give another id",
        setup.genesis.chain_id
    );

    let mut command = Command::new(std::env::current_exe()?);
    command.args(["node", "--log-level", "warn", "--config"]).arg(&setup.config_path).stdin(Stdio::null());
    let mut process = NodeProcess(tiercert_devnet::spawn_child(command).context("cannot start the node")?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(run_ceremony(&setup, &mut process))?;
    drop(process);
    check_freshness(&setup)?;
    let share = tiercert_node::read_share(&setup.config, &result.info)?.context(
        "the ceremony has ended, but a faulty dealer has denied this operator its share: see `init --without-share`",
    )?;
    report_initialization(&dir, &setup.install_result(&result, share)?, node.archive, json)
}

/// A faulty operator can replay the blocks of an earlier run with the same setup chain, and so repeat its group key. That
/// run's change has the approvals of f+1 correct operators, without whom the result cannot start a chain.
fn check_freshness(setup: &SetupChain) -> anyhow::Result<()> {
    let checkpoint = tiercert_node::read_checkpoint(&setup.config, Epoch::ZERO)?
        .context("the node has not stored the checkpoint of the ceremony")?;
    ensure!(
        setup.has_recorded_freshness() || !checkpoint.has_approver(setup.approved_change.approval.validator),
        "the ceremony has an approval by this vote key that this directory has not made, so it may be the replay of an \
         earlier one, with the same group key: all operators should repeat `dkg` with another --attempt"
    );
    Ok(())
}

fn describe_operator(setup: &SetupChain, index: usize) -> String {
    let entry = &setup.approved_change.change.roster[index];
    format!("validator {index} {:?} at {} in {}", entry.name, entry.address, entry.region)
}

/// Returns once the result is stored, and the other operators have it too or have had their time.
async fn run_ceremony(setup: &SetupChain, process: &mut NodeProcess) -> anyhow::Result<EpochStart> {
    let endpoints = Endpoints::for_local_node(setup.config.api.address)?;
    let (mut is_approved, mut progress) = (false, String::new());
    let (mut ended_at, mut completed_at) = (None::<Instant>, None::<Instant>);
    // The operators that were down and had not attested when last seen. They cannot complete the ceremony.
    let mut absent_indices = Vec::new();
    // A bound on those that have not attested in the end. The last attestation may come between two polls.
    let operator_count = setup.genesis.validators.len();
    let min_attestations = setup.approved_change.change.min_attestations.unwrap_or(operator_count);
    let mut max_absent_count = operator_count.saturating_sub(min_attestations);
    // The operators that have not been seen to vote with the new keys.
    let (mut awaited_indices, mut had_quorum) = (Vec::from_iter(0..operator_count as u32), false);
    let survey_period_us =
        tiercert_node::get_survey_period_us(setup.genesis.parameters.max_delay_ms, operator_count);
    let min_serving_time = Duration::from_micros(SERVING_SURVEY_COUNT * survey_period_us);
    let (mut answered_at, mut quorum_at) = (Instant::now(), None::<Instant>);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Some(exit_status) = process.0.try_wait()? {
            bail!("the node of the setup chain has ended with {exit_status}: repeat this command to resume");
        }
        let status = match endpoints.get_status().await {
            Ok(served) => served.value,
            Err(error) if answered_at.elapsed() > POLL_WARNING_DELAY => {
                report_progress(
                    &mut progress,
                    format!("the node of the setup chain does not answer: {error}"),
                );
                continue;
            }
            Err(_) => continue,
        };
        answered_at = Instant::now();
        if status.epoch > 0 {
            awaited_indices.retain(|index| status.down_validators.contains(index));
            // More than f operators leave only after they have seen the same, or have had their timeout.
            had_quorum |= status.quorum_margin > Some(0);
            let mut missing_indices = awaited_indices.clone();
            if missing_indices.len() <= max_absent_count {
                missing_indices.retain(|index| !absent_indices.contains(index));
            }
            let is_complete = missing_indices.is_empty() || (had_quorum && status.quorum_margin < Some(0));
            // The others do not count this operator while it is down, as with a slow disk, and would wait for it in vain.
            let is_unseen = status.quorum_margin >= Some(0) && status.down_validators.contains(&status.index);
            completed_at = completed_at.or(is_complete.then(Instant::now)).filter(|_| !is_unseen);
            quorum_at.take_if(|_| status.state == State::Ready);
            if completed_at.is_some_and(|time| time.elapsed() >= min_serving_time)
                || ended_at.get_or_insert_with(Instant::now).elapsed() >= MAX_SERVING_TIME
                || quorum_at.get_or_insert_with(Instant::now).elapsed() >= NO_QUORUM_SERVING_TIME
            {
                if !is_complete {
                    tracing::warn!(
                        "these operators may lack their share, and then need `init --without-share`: {}",
                        list_operators(setup, &missing_indices)
                    );
                }
                return setup.read_result()?.context("the node has not stored the result of the ceremony");
            }
            if !is_complete {
                let operators = list_operators(setup, &missing_indices);
                let minutes = MAX_SERVING_TIME.as_secs() / 60;
                let line = format!(
                    "the ceremony has ended, and waits up to {minutes} minutes until these have its result: {operators}"
                );
                report_progress(&mut progress, line);
            }
            continue;
        }
        let Ok(ceremony) = endpoints.get_change_status::<CeremonyStatus>().await.map(|served| served.value)
        else {
            continue;
        };
        if let Some(change) = ceremony.change.as_ref().filter(|change| change.step == Step::Failed) {
            bail!("the ceremony has failed: {}", change.failure.as_deref().unwrap_or_default());
        }
        if let Some(change) = ceremony.change.as_ref().filter(|change| change.step == Step::Attest) {
            absent_indices = list_awaited_indices(change);
            absent_indices.retain(|index| status.down_validators.contains(index));
        }
        if let Some(share_margin) = ceremony.change.as_ref().and_then(|change| change.share_margin) {
            max_absent_count = operator_count.saturating_sub(setup.genesis.threshold + share_margin);
        }
        // A node is ready once a final block covers one of its nonces.
        let is_fresh = status.state == State::Ready && ceremony.height.0 >= status.preliminary_height;
        if !is_approved && is_fresh && ceremony.change.is_none() {
            setup.record_freshness()?;
            let request = Request::Approve(Box::new(setup.approved_change.clone()));
            is_approved =
                matches!(send_request(&setup.config.data_dir, &request, APPROVAL_TIMEOUT), Ok(Ok(_)));
        }
        report_progress(&mut progress, describe_progress(setup, &status, &ceremony));
    }
}

fn report_progress(last_line: &mut String, line: String) {
    if std::mem::replace(last_line, line) != *last_line {
        tracing::info!("{last_line}");
    }
}

fn list_operators(setup: &SetupChain, indices: &[u32]) -> String {
    let listed = indices.iter().take(MAX_LISTED_COUNT).map(|&index| describe_operator(setup, index as usize));
    Vec::from_iter(listed).join(", ")
}

fn list_awaited_indices(change: &ChangeStatus) -> Vec<u32> {
    change.waiting_for.iter().filter_map(|party| Some(party.new_index?.0)).collect()
}

fn describe_progress(setup: &SetupChain, status: &Status, ceremony: &CeremonyStatus) -> String {
    let (step, indices): (String, Vec<u32>) = match &ceremony.change {
        Some(change) if status.state == State::Ready => {
            (format!("the ceremony is at the step {:?}", change.step), list_awaited_indices(change))
        }
        _ => (
            "the ceremony needs a quorum of operators with the same options and order of entries (if they have finished, see `init --without-share`)".into(),
            status.down_validators.clone(),
        ),
    };
    match indices.len() {
        0 => step,
        count => format!("{step}, and waits for {count}: {}", list_operators(setup, &indices)),
    }
}
