//! `epoch propose`, `approve` and `status`: a change of the validator set of a running chain.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{anyhow, ensure};
use clap::{Args, Subcommand};
use tiercert_client::{Client, Options};
use tiercert_config::{
    ChangeRequest, NodeConfig, NodeKeys, create_change, read_change, read_genesis, write_change,
};
use tiercert_dkg::{ApprovedChange, CeremonyStatus, Change, ChangeSummary, Step};
use tiercert_node::control::{Request, send_request};
use tiercert_types::{Epoch, EpochInfo, GenesisCoverage};

use super::{
    arguments::{ApproveArguments, ConnectionArguments},
    force::{self, ForceCommand},
};
use crate::{
    exit::BadInput,
    output::{print_json, print_line},
};

/// The node answers between two blocks of a ceremony, one of which can take many seconds.
const APPROVAL_TIMEOUT: Duration = Duration::from_secs(120);
/// For the end of a handover, in addition to the time of [`HANDOVER_BLOCK_COUNT`] blocks.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);
const HANDOVER_BLOCK_COUNT: u64 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum EpochCommand {
    /// Write the file of a change, for the operators to approve.
    Propose(ProposeArguments),
    /// Sign a change as this validator, and submit it through its running node. t approvals start the change.
    Approve(ApproveArguments),
    /// Show the epoch, the change in progress and whom it waits for, unverified.
    Status(StatusArguments),
    /// End an epoch that more than f lost vote logs have halted, and resume the chain with the same validators.
    #[command(subcommand)]
    Force(ForceCommand),
}

#[derive(Args)]
pub struct ProposeArguments {
    /// The entries of all validators of the next epoch. Their order sets the indices. A directory stands for its
    /// .toml files in byte order [default: the present roster].
    #[arg(long, num_args = 1.., value_name = "FILE")]
    roster: Vec<PathBuf>,
    /// The new file that receives the change.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Set a parameter, share_width, min_attestations or retain_blocks. It may be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Replace the group key. Every verifier with only the group key must then install the new one. To exclude a dealer,
    /// do it in one of the first eight changes: after a later one, new clients need --require-every-handover.
    #[arg(long)]
    new_group_key: bool,
    /// Deal new shares even if the validators stay the same.
    #[arg(long)]
    refresh_shares: bool,
    /// The peer protocol version of the next epoch [default: the present one].
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u32>,
    /// Print the difference as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Args)]
pub struct StatusArguments {
    /// Print the status as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(command: EpochCommand) -> anyhow::Result<()> {
    match command {
        EpochCommand::Propose(arguments) => propose_change(arguments).await,
        EpochCommand::Approve(arguments) => approve_change(arguments).await,
        EpochCommand::Force(command) => force::run_command(command),
        EpochCommand::Status(StatusArguments { json, connection }) => {
            let status: CeremonyStatus =
                connection.create_endpoints(Options::default())?.get_change_status().await?.value;
            if json { print_json(&status) } else { print_line(status) }
        }
    }
}

/// Returns a status of the endpoint's latest epoch. A node evaluates blocks after it has published them, so `/v1/change`
/// lags behind `/v1/status`. With `awaits_ready_change`, an epoch that a ready change is about to end does not count.
async fn wait_for_change_status(
    client: &Client,
    awaits_ready_change: bool,
) -> anyhow::Result<CeremonyStatus> {
    let (endpoints, started_at) = (client.get_endpoints(), Instant::now());
    let timeout = HANDOVER_TIMEOUT
        + Duration::from_millis(HANDOVER_BLOCK_COUNT * client.get_genesis().block_interval_ms);
    let latest_epoch = Epoch(endpoints.get_status().await?.value.epoch);
    loop {
        let status: CeremonyStatus = endpoints.get_change_status().await?.value;
        let is_ready = status.change.as_ref().is_some_and(|change| change.step == Step::Ready);
        let cause = if status.epoch < latest_epoch {
            format!("the endpoint is in epoch {latest_epoch}, but still evaluates epoch {}", status.epoch)
        } else if is_ready && awaits_ready_change {
            format!("epoch {} has a ready change, and accepts no other", status.epoch)
        } else {
            return Ok(status);
        };
        ensure!(started_at.elapsed() < timeout, "{cause}: repeat this command later");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// An endpoint that lies about the epoch or the sequence number only causes a change that every node refuses.
async fn fetch_epoch_info(client: &Client, status: &CeremonyStatus) -> anyhow::Result<Arc<EpochInfo>> {
    let is_compact = client.get_genesis().validators.iter().any(|validator| validator.digest.is_some());
    if status.epoch == Epoch::ZERO
        && (is_compact || client.get_genesis_coverage() != GenesisCoverage::Complete)
    {
        return Err(BadInput::wrap(anyhow!(
            "a change of epoch 0 needs the complete genesis, with addresses and share_keys"
        )));
    }
    Ok(client.get_epoch_info(status.epoch).await?)
}

fn print_summary(change: &Change, current: &EpochInfo, json: bool) -> anyhow::Result<()> {
    let summary = ChangeSummary::new(change, current);
    summary.list_warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
    if json { print_json(&summary) } else { print_line(summary) }
}

/// In epoch 0 operators edit the parameters in their own files, so the published genesis may be outdated.
fn check_same_parameters(change: &Change, endpoint_change: &Change) -> anyhow::Result<()> {
    let [values, endpoint_values] =
        [change, endpoint_change].map(|change| serde_json::json!(change.parameters));
    let fields = values.as_object().expect("Parameters is a struct").iter();
    let differences =
        Vec::from_iter(fields.filter(|&(key, value)| *value != endpoint_values[key]).map(|(key, value)| {
            format!("{key} is {value} in --genesis and {} at the endpoint", endpoint_values[key])
        }));
    if differences.is_empty() {
        return Ok(());
    }
    Err(BadInput::wrap(anyhow!("{}: choose the value of the next epoch with --set", differences.join(", "))))
}

async fn propose_change(arguments: ProposeArguments) -> anyhow::Result<()> {
    let ProposeArguments {
        roster,
        out,
        set,
        new_group_key,
        refresh_shares,
        protocol_version,
        json,
        connection,
    } = arguments;
    let client = connection.create_client()?;
    let status = wait_for_change_status(&client, true).await?;
    let current = fetch_epoch_info(&client, &status).await?;
    let request = ChangeRequest {
        roster_paths: roster,
        settings: set,
        new_group_key,
        refresh_shares,
        protocol_version,
    };
    let change = create_change(client.get_genesis(), &current, status.next_sequence, &request)?;
    if current.epoch == Epoch::ZERO {
        let parameters = client.get_endpoints().get_genesis_parameters().await?.value;
        let running = EpochInfo { parameters, ..(*current).clone() };
        check_same_parameters(
            &change,
            &create_change(client.get_genesis(), &running, change.sequence, &request)?,
        )?;
    }
    write_change(&out, &change)?;
    print_summary(&change, &current, json)?;
    if json {
        return Ok(());
    }
    print_line(format_args!(
        "It starts once {} operators run: tiercert epoch approve {} --config config.toml",
        current.get_threshold(),
        out.display()
    ))
}

async fn approve_change(arguments: ApproveArguments) -> anyhow::Result<()> {
    let config = NodeConfig::read(&arguments.config)?;
    let keys = NodeKeys::read(&config)?.and_then(|keys| keys.secrets).ok_or_else(|| {
        BadInput::wrap(anyhow!(
            "{} has no vote_key: only a validator can approve",
            arguments.config.display()
        ))
    })?;
    let client = Client::for_local_node(read_genesis(&config.genesis)?, config.api.address)?;
    let current = fetch_epoch_info(&client, &wait_for_change_status(&client, false).await?).await?;
    let change = read_change(&arguments.file, client.get_genesis(), &current)?;
    if !arguments.dry_run {
        let approved =
            ApprovedChange::sign(change.clone(), client.get_genesis(), &current, &keys.vote_secret)
                .map_err(BadInput::wrap)?;
        send_request(&config.data_dir, &Request::Approve(Box::new(approved)), APPROVAL_TIMEOUT)?
            .map_err(anyhow::Error::msg)?;
    }
    // A closed output ends the command with status 0, so it must not precede the submission.
    print_summary(&change, &current, arguments.json)?;
    if arguments.json || arguments.dry_run {
        return Ok(());
    }
    print_line("The validator has stored the approval, and publishes it. See `tiercert epoch status`.")
}
