//! Executes the outputs of a validator on the simulated disk, worker and network, and shows them to the checker.

use std::{hash::Hash, rc::Rc};

use bytes::Bytes;
use rand::RngExt;
use tiercert_protocol::{Envelope, Input, Job, MAX_ANSWER_BYTES, Message, Output, SyncId};
use tiercert_types::{FinalBlock, Height, Level, PeerId, Record, ValidatorIndex};

use super::{Delivery, EpochState, Event, Instance, Process, Simulation};
use crate::{
    Counters, NodeId, ProcessId,
    adversary::{Injection, Interception},
    costs,
    network::Packet,
};

impl Simulation {
    pub(super) fn execute_outputs(&mut self, process: ProcessId) {
        self.charge_work(process, Counters::default());
        while let Some(output) = self.get_instance(process).take_output() {
            if let Output::Job(job) = output {
                self.start_job(process, job);
            } else {
                self.execute_output(process, &output);
                self.get_instance(process).call(|_| drop(output));
            }
        }
    }

    fn start_job(&mut self, process: ProcessId, job: Job) {
        let validator = self.get_validator(process).expect("only a member has jobs");
        let scheme = validator.get_identity().scheme.clone();
        let Some(host) = self.get_host_index(process) else {
            let Process { max_job_us, job_wait_us, .. } = self.processes[process];
            let cpu_us = self.rng.random_range(max_job_us / 2..=max_job_us);
            return self.schedule(
                self.now_us + job_wait_us + cpu_us,
                process,
                Event::JobFinished(job, scheme, (cpu_us, job_wait_us)),
            );
        };
        let mut result = self.get_instance(process).run_job(job, &*scheme);
        let work = std::mem::take(&mut *self.meter.lock());
        self.count_work(process, work);
        result.cpu_us = self.hosts[host].get_duration_us(work.cpu_us);
        self.queue_thread(host, process, Some((work.cpu_us, result)));
    }

    fn start_sync(&mut self, process: ProcessId, sync_id: SyncId) {
        self.charge_work(process, Counters { syncs: 1, ..Counters::from_cpu_us(costs::SYNC_US) });
        let byte_count = std::mem::take(&mut self.get_instance(process).unsynced_bytes);
        let Process { max_sync_us, serial_sync_us, ref disk, .. } = self.processes[process];
        let event = Event::Synced { sync_id, record_count: disk.get_appended_count() };
        let last_end_us = self.get_instance(process).last_sync_us;
        let end_us = match (serial_sync_us, self.get_host_index(process)) {
            (Some(sync_us), _) if last_end_us > self.now_us + sync_us => last_end_us,
            (Some(sync_us), _) => last_end_us.max(self.now_us) + sync_us,
            (None, Some(host)) => self.hosts[host].reserve_disk(self.now_us, byte_count),
            (None, None) => self.now_us + self.rng.random_range(max_sync_us / 2..=max_sync_us),
        };
        let end_us = end_us.max(last_end_us);
        self.get_instance(process).last_sync_us = end_us;
        self.schedule(end_us, process, event);
    }

    /// Retains nothing that shares memory with `output`.
    fn execute_output(&mut self, process: ProcessId, output: &Output<PeerId>) {
        let Process { node, disk, instance, .. } = &mut self.processes[process];
        let instance = instance.as_mut().expect("the process is running");
        let epoch = &mut self.epochs[instance.epoch];
        match output {
            Output::EpochEntered(start) => self.record_entry(process, start),
            Output::Send { recipients, bytes, .. } => {
                self.send(process, recipients, Bytes::copy_from_slice(bytes))
            }
            Output::Loopback(bytes) => {
                let clocks = self.get_clocks(process);
                self.get_instance(process)
                    .call(|supervisor| supervisor.handle_loopback(bytes.clone(), clocks));
                self.charge_work(process, Counters::default());
            }
            Output::Append(record) => {
                // A repaired block may be of an earlier epoch.
                let epoch = match record {
                    Record::Final(stored) => &mut self.epochs[stored.block.header.epoch as usize],
                    _ => epoch,
                };
                let record = epoch.checker.copy_record(record);
                if let Record::Final(stored) = &record {
                    epoch.checker.check_stored_block(stored);
                    let is_new = stored.block.header.height as usize == self.stored_blocks.len() + 1;
                    self.stored_blocks.extend(is_new.then(|| stored.clone()));
                } else if let Some(index) = epoch.find_index(*node) {
                    epoch.checker.check_answers(index, &record);
                    epoch.checker.check_record(index, &record, instance.max_wall_us);
                }
                if let Record::Block(block) | Record::Final(FinalBlock { block, .. }) = &record
                    && !disk.state.blocks.contains_key(&block.hash)
                {
                    instance.unsynced_bytes += block.body.len() as u64;
                }
                disk.append(record);
            }
            &Output::Sync(sync_id) => self.start_sync(process, sync_id),
            Output::Job(_) => unreachable!("execute_outputs schedules jobs"),
            &Output::SendFinalBlocks { recipient, epoch, from_height, block_count } => {
                let (mut answer, mut answer_bytes) = (Vec::new(), 0);
                let mut blocks = disk.read_blocks(from_height).take(block_count as usize);
                while let Some(stored) = blocks.next().filter(|_| answer_bytes < MAX_ANSWER_BYTES) {
                    let encoded = borsh::to_vec(stored).expect("encoding into a vector cannot fail");
                    answer_bytes += encoded.len();
                    answer.push(Message::encode_stored(&encoded).expect("a stored block has a header"));
                }
                drop(blocks);
                for bytes in answer {
                    let (input, clocks) = (
                        Input::FinalBlockSent { recipient, epoch, byte_count: bytes.len() },
                        self.get_clocks(process),
                    );
                    self.get_instance(process).call(|supervisor| supervisor.handle(input, clocks));
                    self.send(process, &[recipient], Envelope::encode(epoch, &bytes));
                }
            }
            &Output::DropBulkBacklog(peer) => {
                let peer = self.map_peer_ids(&[peer])[0].as_usize();
                if let Some(network) = &mut self.network.packet_network {
                    network.drop_bulk_backlog(process, peer);
                }
            }
            Output::Peers(peers) => {
                let peers = self.map_peer_ids(peers);
                for peer in &peers {
                    self.probe_peer(process, peer.as_usize());
                    self.dial_peer(process, peer.as_usize());
                }
                self.get_instance(process).peers = peers;
            }
            Output::Preliminary { block, aggregate } => {
                let block = epoch.checker.copy_block(block);
                epoch.checker.check_preliminary(&block, aggregate);
                self.deliver(process, Level::Preliminary, block.header.get_height());
            }
            Output::Full { height, certificate } => {
                epoch.checker.check_full(*height, certificate);
                self.deliver(process, Level::Full, *height);
                self.announce_change(process);
                self.poll_application(process);
                self.charge_work(process, Counters::from_cpu_us(costs::DELIVERY_US));
            }
            Output::Saved(saved) => {
                let EpochState { nodes, checker, .. } = &mut self.epochs[saved.epoch.0 as usize];
                let get_stored_height =
                    |index: ValidatorIndex| self.processes[nodes[index]].disk.get_synced_height();
                checker.check_saved(saved, get_stored_height);
                self.deliver(process, Level::Saved, saved.get_height());
            }
        }
    }

    fn deliver(&mut self, process: ProcessId, level: Level, height: Height) {
        let Instance { heights, epoch, .. } =
            self.processes[process].instance.as_mut().expect("the process is running");
        self.epochs[*epoch].checker.check_order(process, heights, level, height);
        heights[level as usize] = height;
        if self.is_correct(process) {
            // A validator that is ready in one epoch must not miss what is delivered in another.
            let epoch_count = self.get_epoch() + 1;
            self.epochs[..epoch_count]
                .iter_mut()
                .for_each(|epoch| epoch.checker.record_delivery(level, height));
            self.deliveries.push(Delivery { time_us: self.now_us, process, level, height });
        }
    }

    /// A connection to a process that is down is refused after one round trip.
    pub(crate) fn probe_peer(&mut self, process: ProcessId, peer: ProcessId) {
        if self.config.reports_reachability
            && self.processes[peer].instance.is_none()
            && self.get_instance(process).unreachable.insert(peer)
        {
            let input = Input::Reachability { peer: self.peer_ids[peer], is_reachable: false };
            self.schedule(
                self.now_us + 2 * self.network.get_delay_us(process, peer),
                process,
                Event::Input(input),
            );
        }
    }

    fn map_peer_ids(&self, peers: &[PeerId]) -> Vec<NodeId> {
        peers.iter().map(|peer| self.nodes_by_peer_id[peer]).collect()
    }

    fn send(&mut self, process: ProcessId, recipients: &[PeerId], bytes: Bytes) {
        let (Process { node, disk, .. }, recipients) =
            (&self.processes[process], &self.map_peer_ids(recipients));
        (self.now_us, process, recipients, &bytes).hash(&mut self.trace);
        let (packet, has_hint) = Packet::decode(bytes);
        self.hint_count += if has_hint { recipients.len() } else { 0 };
        if let Some(observer) = &mut self.observer {
            observer(self.now_us, process, recipients, &packet.message);
        }
        let epoch_index = match &packet.message {
            // A repair may need a block of an earlier epoch.
            Message::Final { block, .. } => block.header.epoch as usize,
            _ => packet.epoch,
        };
        let epoch = &mut self.epochs[epoch_index];
        // Any node may serve the history of an epoch.
        let interception = epoch.find_index(*node).map_or(Interception::Deliver, |sender| {
            let indices = Vec::from_iter(recipients.iter().filter_map(|&node| epoch.find_index(node)));
            epoch.checker.check_message(sender, &indices, disk, &packet.message);
            epoch.adversary.intercept(sender, &packet.message, &mut epoch.checker)
        });
        let packet = match interception {
            Interception::Deliver => Some(Rc::new(packet)),
            Interception::Replace(message) => Some(Packet::new(packet.epoch, message)),
            Interception::Drop => None,
        };
        self.inject_messages(epoch_index);
        let Some(packet) = packet else { return };

        let cpu_us = costs::get_send_us(packet.bytes.len());
        let work =
            Counters { messages: 1, bytes: packet.bytes.len() as u64, ..Counters::from_cpu_us(cpu_us) };
        for &recipient in recipients {
            self.charge_work(process, work);
            self.usage.add_to_kind(packet.get_kind(), work);
            self.probe_peer(process, recipient.as_usize());
            let twin = self.config.twins.iter().position(|&twin| twin == recipient);
            for target in
                [recipient.as_usize()].into_iter().chain(twin.map(|twin| self.config.regions.len() + twin))
            {
                self.send_packet(process, target, &packet);
            }
        }
    }

    /// The adversary's own messages pass every partition.
    pub(super) fn inject_messages(&mut self, epoch: usize) {
        for Injection { sender, recipients, delay_us, message } in
            std::mem::take(&mut self.epochs[epoch].adversary.injections)
        {
            let EpochState { nodes, checker, .. } = &mut self.epochs[epoch];
            let node = nodes[sender];
            checker.check_message(sender, &recipients, &self.processes[node].disk, &message);
            let packet = Packet::new(epoch, message);
            for recipient in recipients.into_iter().filter(|&recipient| recipient != sender) {
                let event = Event::Message { sender: node, packet: packet.clone() };
                self.schedule(self.now_us + delay_us, self.epochs[epoch].nodes[recipient].as_usize(), event);
            }
        }
    }
}
