//! Runs a node as a validator in the epochs that list its keys, and as a follower in the others.

use anyhow::Result;
use tiercert_protocol::{Input, Setup, Start, Supervisor};

use crate::{
    driver::{Driver, Exit},
    epochs::check_protocol_version,
    follower::{Promotion, Repairer, run_follower},
    node::{Channels, Node},
    peer_service::PeerService,
    worker::Worker,
};

/// Returns after SIGINT, SIGTERM or a storage failure.
pub fn run_roles(node: &mut Node, channels: &mut Channels, service: &mut PeerService) -> Result<()> {
    let mut promotion = Some(Promotion { start: Start::Restart, early_messages: Vec::new() });
    loop {
        let info = node.ledger.get_epoch_info();
        // The epochs differ if the stored start of the latest one is damaged.
        let is_member =
            service.epochs.find_own_index(&info).is_some() && info.epoch == node.log.get_state().epoch;
        if let Some(promotion) = promotion.take().filter(|_| is_member)
            && run_validator(node, channels, service, promotion)? == Exit::Stopped
        {
            return Ok(());
        }
        promotion = run_follower(node, channels, Some(service))?;
        if promotion.is_none() {
            return Ok(());
        }
    }
}

fn run_validator(
    node: &mut Node,
    channels: &mut Channels,
    service: &mut PeerService,
    Promotion { start, early_messages }: Promotion,
) -> Result<Exit> {
    let (genesis, reader, info) = (node.genesis.clone(), node.reader.clone(), node.ledger.get_epoch_info());
    check_protocol_version(&info)?;
    node.log.prepare_for_votes();
    let setup = Setup {
        chain: (&*genesis).into(),
        info: info.clone(),
        epochs: service.epochs.clone(),
        start,
        durable_state: node.log.get_state().clone(),
        transaction_index: node.transaction_index.clone(),
        unindexed_heights: node.unindexed_heights.clone(),
        seed: rand::random(),
    };
    let repairer = Repairer::new(node, Some(service.gateway.clone()))?;
    let repair_task = node.http_runtime.spawn(repairer.assist_validator());
    let unreachable_peers = service.network.list_unreachable_peers().into_iter();
    let first_inputs = unreachable_peers
        .map(|peer| Input::Reachability { peer, is_reachable: false })
        .chain(early_messages.into_iter().map(|(sender, bytes)| Input::Message { sender, bytes }));
    let mut driver = Driver {
        supervisor: Supervisor::new(setup, node.clock.read()),
        sync_offset: node.log.get_last_sync_id(),
        faults: None,
        force_requests: Default::default(),
        submission_requests: Default::default(),
        worker: Worker::start(info.epoch, node.completion_sender.clone())?,
        has_epoch_ended: false,
        retention: Default::default(),
        service,
        node,
    };
    let exit = driver.run(channels, first_inputs);
    repair_task.abort();
    driver.return_process_state();
    if let Ok(Exit::Left) = exit {
        let next = node.ledger.get_epoch_info();
        service.epochs.find_own_index(&next).map_or(Ok(()), |_| check_protocol_version(&next))?;
        tracing::info!(
            pending_transactions = node.process_state.pool.get_length(),
            "this node is no validator now, and follows the chain"
        );
        node.ledger.set_validator_index(None);
        node.unindexed_heights.retain(|&height| reader.read_final(height).is_err());
    }
    exit
}
