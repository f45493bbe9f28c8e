//! Executes the outputs of a validator on the simulated disk, worker and network, and shows them to the checker.

use std::{hash::Hash, rc::Rc};

use bytes::Bytes;
use rand::RngExt;
use tiercert_protocol::{Input, Job, MAX_ANSWER_BYTES, Message, Output, SyncId};
use tiercert_types::{FinalBlock, Height, Level, Record, ValidatorIndex};

use super::{Delivery, Event, Process, Simulation};
use crate::{
    Counters, ProcessId,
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
        let Some(host) = self.get_host_index(process) else {
            let max_job_us = self.processes[process].max_job_us;
            let duration_us = self.rng.random_range(max_job_us / 2..=max_job_us);
            return self.schedule(self.now_us + duration_us, process, Event::JobFinished(job));
        };
        let input = self.get_instance(process).run_job(job);
        let work = std::mem::take(&mut *self.meter.lock());
        self.count_work(process, work);
        self.queue_thread(host, process, Some((work.cpu_us, Event::Input(input))));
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
    fn execute_output(&mut self, process: ProcessId, output: &Output) {
        let Process { index, disk, instance, .. } = &mut self.processes[process];
        let instance = instance.as_mut().expect("the process is running");
        match output {
            Output::Send { recipients, bytes, .. } => {
                self.send(process, recipients, Bytes::copy_from_slice(bytes))
            }
            Output::Loopback(bytes) => {
                let (sender, clocks) = (*index, self.get_clocks(process));
                self.get_instance(process).call(|validator| {
                    validator.handle(Input::Message { sender, bytes: bytes.clone() }, clocks)
                });
                self.charge_work(process, Counters::default());
            }
            Output::Append(record) => {
                let record = self.checker.copy_record(record);
                self.checker.check_answers(*index, &record);
                self.checker.check_record(*index, &record, instance.max_wall_us);
                if let Record::Block(block) | Record::Final(FinalBlock { block, .. }) = &record
                    && !disk.state.blocks.contains_key(&block.hash)
                {
                    instance.unsynced_bytes += block.body.len() as u64;
                }
                disk.append(record);
            }
            &Output::Sync(sync_id) => self.start_sync(process, sync_id),
            Output::Job(_) => unreachable!("execute_outputs schedules jobs"),
            &Output::SendFinalBlocks { recipient, from_height, block_count } => {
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
                        Input::FinalBlockSent { recipient, byte_count: bytes.len() },
                        self.get_clocks(process),
                    );
                    self.get_instance(process).call(|validator| validator.handle(input, clocks));
                    self.send(process, &[recipient], bytes);
                }
            }
            Output::Peers(peers) => {
                for peer in peers {
                    self.probe_peer(process, peer.as_usize());
                    self.dial_peer(process, peer.as_usize());
                }
                self.get_instance(process).peers.clone_from(peers);
            }
            Output::Preliminary { block, aggregate } => {
                let block = self.checker.copy_block(block);
                self.checker.check_preliminary(&block, aggregate);
                self.deliver(process, Level::Preliminary, block.header.get_height());
            }
            Output::Full { height, certificate } => {
                self.checker.check_full(*height, certificate);
                self.deliver(process, Level::Full, *height);
                self.charge_work(process, Counters::from_cpu_us(costs::DELIVERY_US));
            }
            Output::Saved(saved) => {
                let get_stored_height =
                    |index: ValidatorIndex| self.processes[index].disk.get_synced_height();
                self.checker.check_saved(saved, get_stored_height);
                self.deliver(process, Level::Saved, saved.get_height());
            }
        }
    }

    fn deliver(&mut self, process: ProcessId, level: Level, height: Height) {
        let heights = &mut self.processes[process].instance.as_mut().expect("the process is running").heights;
        self.checker.check_order(process, heights, level, height);
        heights[level as usize] = height;
        if self.is_correct(process) {
            self.checker.record_delivery(level, height);
            self.deliveries.push(Delivery { time_us: self.now_us, process, level, height });
        }
    }

    /// A connection to a process that is down is refused after one round trip.
    pub(crate) fn probe_peer(&mut self, process: ProcessId, peer: ProcessId) {
        if self.config.reports_reachability
            && self.processes[peer].instance.is_none()
            && self.get_instance(process).unreachable.insert(peer)
        {
            let input = Input::Reachability { peer: ValidatorIndex::from_usize(peer), is_reachable: false };
            self.schedule(
                self.now_us + 2 * self.network.get_delay_us(process, peer),
                process,
                Event::Input(input),
            );
        }
    }

    fn send(&mut self, process: ProcessId, recipients: &[ValidatorIndex], bytes: Bytes) {
        let Process { index: sender, ref disk, .. } = self.processes[process];

        (self.now_us, process, recipients, &bytes).hash(&mut self.trace);
        let (message, hint) = Message::decode_with_hint(&bytes)
            .expect("a process sends only messages that its peers can decode");
        self.hint_count += hint.map_or(0, |_| recipients.len());
        if let Some(observer) = &mut self.observer {
            observer(self.now_us, process, recipients, &message);
        }
        self.checker.check_message(sender, recipients, disk, &message);
        let packet = match self.adversary.intercept(sender, &message, &mut self.checker) {
            Interception::Deliver => Some(Rc::new(Packet { bytes, message })),
            Interception::Replace(message) => Some(Packet::new(message)),
            Interception::Drop => None,
        };
        self.inject_messages();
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
    pub(super) fn inject_messages(&mut self) {
        for Injection { sender, recipients, delay_us, message } in
            std::mem::take(&mut self.adversary.injections)
        {
            self.checker.check_message(sender, &recipients, &self.processes[sender].disk, &message);
            let packet = Packet::new(message);
            for recipient in recipients.into_iter().filter(|&recipient| recipient != sender) {
                let event = Event::Message { sender, packet: packet.clone() };
                self.schedule(self.now_us + delay_us, recipient.as_usize(), event);
            }
        }
    }
}
