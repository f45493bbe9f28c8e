//! `tiercert watch`. Each level is printed in height order, and each block's levels in ascending order.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use clap::{Args, value_parser};
use futures::future::select_all;
use serde::Serialize;
use tiercert_client::{
    BlockReader, Client, EndpointError, Epoch, Error, Failure, Finality, FollowEvent, Follower, Height,
    Level, Served, Start, Transaction, VerifiedBlock,
};

use super::{arguments::ConnectionArguments, document::WithEpochs};
use crate::output::{print_json, print_line};

const BLOCK_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct Arguments {
    /// The level to follow: preliminary, full or saved.
    #[arg(long, default_value_t)]
    level: Level,
    /// Print a line each time that a block reaches a level.
    #[arg(long, conflicts_with = "level")]
    all_levels: bool,
    /// The first height, which may be in the future. The default is the latest.
    #[arg(long, value_name = "HEIGHT", value_parser = value_parser!(u64).range(1..))]
    from_height: Option<Height>,
    /// Exit after this many blocks.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// Fetch each block's transactions, and check them against its header.
    #[arg(long)]
    transactions: bool,
    /// Exit with status 1 if there is nothing to print for this long. The default is to keep waiting.
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..))]
    timeout_ms: Option<u64>,
    /// Print each finality object as a line of JSON, which `verify` accepts. The first line of each epoch has
    /// the proofs of the handovers up to it.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

struct Subscription {
    level: Level,
    follower: Follower,
    printed_count: u64,
    /// The epochs of the previous line's header and of its saved certificate.
    printed_epochs: [Epoch; 2],
    /// Each endpoint's latest failure since the last block.
    errors: BTreeMap<usize, EndpointError>,
}

impl Subscription {
    fn new(client: &Client, level: Level, start: Start) -> Self {
        Self {
            level,
            follower: client.follow(level, start),
            printed_count: 0,
            printed_epochs: [Epoch::ZERO; 2],
            errors: BTreeMap::new(),
        }
    }

    /// Cancel-safe. Fails if every endpoint serves invalid data, since no retry cures a wrong genesis.
    async fn read_finality(&mut self, endpoint_count: usize) -> anyhow::Result<Served<Finality>> {
        loop {
            let error = match self.follower.next_event().await? {
                FollowEvent::Finality(finality) => {
                    self.errors.clear();
                    return Ok(*finality);
                }
                FollowEvent::Failover(error) => error,
            };
            if self.errors.insert(error.endpoint_index, error.clone()).is_none() {
                tracing::warn!("{error}; reconnecting the {} stream", self.level);
            }
            if self.errors.len() == endpoint_count && self.errors.values().all(is_invalid) {
                let error = Error::Endpoints(self.errors.values().cloned().collect());
                return Err(error).context("nothing verifies against the genesis");
            }
        }
    }
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.create_client()?;
    let levels = if arguments.all_levels { &Level::ALL[..] } else { &[arguments.level] };
    let start = arguments.from_height.map_or(Start::Latest, Start::Height);
    let mut subscriptions = vec![Subscription::new(&client, levels[0], start)];
    let mut blocks = BlockReader::new(client.clone(), levels[0]);
    let timeout = arguments.timeout_ms.map_or(Duration::MAX, Duration::from_millis);
    while let Some(height) =
        tokio::time::timeout(timeout, print_next(&client, &mut subscriptions, &mut blocks, &arguments))
            .await
            .map_err(|_| anyhow::anyhow!("no verified block within {} ms", timeout.as_millis()))??
    {
        // The higher levels start at the first height of the lowest.
        for &level in &levels[subscriptions.len()..] {
            subscriptions.push(Subscription::new(&client, level, Start::Height(height)));
        }
    }
    Ok(())
}

/// Prints the next line and returns its height, or `None` once every level has reached `--count`.
async fn print_next(
    client: &Client,
    subscriptions: &mut [Subscription],
    blocks: &mut BlockReader,
    arguments: &Arguments,
) -> anyhow::Result<Option<Height>> {
    let (mut reads, mut max_count) = (Vec::new(), arguments.count.unwrap_or(u64::MAX));
    for (index, subscription) in subscriptions.iter_mut().enumerate() {
        let printed_count = subscription.printed_count;
        if printed_count < max_count {
            let read = subscription.read_finality(client.get_endpoints().get_count());
            reads.push(Box::pin(async move { (index, read.await) }));
        }
        max_count = printed_count;
    }
    if reads.is_empty() {
        return Ok(None);
    }
    let (index, finality) = select_all(reads.into_iter().rev()).await.0;
    let (finality, subscription) = (finality?, &mut subscriptions[index]);
    subscription.printed_count += 1;
    let block = if arguments.transactions && index == 0 {
        Some(fetch_block(blocks, &finality.value).await?)
    } else {
        None
    };
    if arguments.json {
        print_block_json(client, subscription, &finality, block.as_ref())?;
    } else {
        print_block_text(client, subscription.level, &finality.value, block.as_ref())?;
    }
    Ok(Some(finality.value.header.height))
}

/// Retries until an endpoint serves the body that the certified header commits to, unless all serve another
/// or have pruned it.
async fn fetch_block(blocks: &mut BlockReader, finality: &Finality) -> anyhow::Result<VerifiedBlock> {
    loop {
        match blocks.get_block(finality).await {
            Ok(block) => return Ok(block),
            Err(Error::Endpoints(errors)) if errors.iter().all(is_invalid) => {
                return Err(Error::Endpoints(errors).into());
            }
            Err(error @ Error::Pruned { .. }) => return Err(error.into()),
            Err(error) => tracing::warn!("cannot fetch block {}: {error}", finality.header.height),
        }
        tokio::time::sleep(BLOCK_RETRY_DELAY).await;
    }
}

fn is_invalid(error: &EndpointError) -> bool {
    matches!(error.failure, Failure::Invalid(_))
}

#[derive(Serialize)]
struct Output<'a> {
    level: Level,
    #[serde(flatten)]
    finality: &'a Finality,
    #[serde(skip_serializing_if = "Option::is_none")]
    transactions: Option<&'a [Transaction]>,
    endpoint: &'a str,
}

fn print_block_json(
    client: &Client,
    subscription: &mut Subscription,
    served: &Served<Finality>,
    block: Option<&VerifiedBlock>,
) -> anyhow::Result<()> {
    let (finality, endpoint) = (&served.value, client.get_endpoints().get_url(served.endpoint_index));
    let transactions = block.map(|block| &block.transactions[..]);
    // The keys of 1,000 validators take 200 KB for each epoch, which is too much for every line.
    let epochs = [finality.header.get_epoch(), finality.get_latest_epoch()];
    let is_new_epoch = std::mem::replace(&mut subscription.printed_epochs, epochs) != epochs;
    let output = Output { level: subscription.level, finality, transactions, endpoint };
    print_json(&WithEpochs::new(client, output, is_new_epoch.then_some(finality)))
}

fn print_block_text(
    client: &Client,
    level: Level,
    finality: &Finality,
    block: Option<&VerifiedBlock>,
) -> anyhow::Result<()> {
    let header = &finality.header;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i128;
    let delay_ms = now_ms - i128::from(client.get_genesis().get_slot_time_ms(header.slot));
    print_line(format!(
        "height {}  {level:<11}  block {:.16}  transactions {}  signers {}/{}  {delay_ms} ms after its slot",
        header.height,
        finality.block_hash,
        header.transaction_count,
        finality.preliminary.signers.count(),
        client.get_verifier().get_validator_count(header.get_epoch())?,
    ))?;
    for (id, transaction) in
        block.iter().flat_map(|block| block.transaction_ids.iter().zip(&block.transactions))
    {
        let payload = const_hex::encode(&transaction.payload);
        print_line(format!("  id {id}  expires_at_ms {}  payload {payload}", transaction.expires_at_ms))?;
    }
    Ok(())
}
