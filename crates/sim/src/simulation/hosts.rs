//! Machines whose cores, disk and link are shared by several processes.
//!
//! The threads of a host take time slices in round-robin order. A slice of a protocol thread is computed at its start,
//! while the simulation's clock runs ahead by the cost of each operation. So its outputs leave at the right times.

use std::{collections::VecDeque, ops::Range};

use rand::{Rng, RngExt};
use tiercert_protocol::{Input, JobResult};

use super::{Event, Scheduled, Simulation};
use crate::{Counters, HostConfig, MILLISECOND, ProcessId, SECOND, costs, network::Packet};

const TIME_SLICE_US: u64 = 3 * MILLISECOND;
/// The latency of a sync on an idle disk.
const SYNC_LATENCY_US: u64 = MILLISECOND;
/// The time for which a sync delays the later ones.
const SYNC_SERVICE_US: u64 = 80;
const DISK_BYTES_PER_US: u64 = 2000;
/// The processes of a host form this many groups, which pause independently, like the cores of a virtual machine.
const PAUSE_GROUP_COUNT: usize = 8;

pub(super) struct Thread {
    process: ProcessId,
    instance_id: u64,
    /// For a worker, the remaining CPU time of its job, and its result. `None` for the protocol thread.
    job: Option<(u64, JobResult)>,
    queued_at_us: u64,
}

/// The public fields may be changed at any time.
pub struct Host {
    /// Multiplies the duration of all work on the cores.
    pub cpu_slowdown: f64,
    /// Multiplies the duration of all syncs.
    pub disk_slowdown: f64,
    pub disk_bytes_per_us: u64,
    /// No time slice starts before this time.
    pub cpu_stalled_until_us: u64,
    /// If set, each group of processes alternates between a pause and a run, of 0.5 to 1.5 times these durations.
    pub pause_and_run_us: Option<(u64, u64)>,
    /// No sync starts before this time.
    pub disk_stalled_until_us: u64,
    /// Limits the blocks and transactions to other hosts, and likewise those from them. Other messages overtake them.
    pub link_bytes_per_second: Option<u64>,
    /// The bytes that have arrived under that limit.
    pub received_bytes: u64,
    /// For sending, and for receiving.
    link_idle_at_us: [u64; 2],
    idle_core_count: usize,
    run_queue: VecDeque<Thread>,
    disk_idle_at_us: u64,
    /// The present or next run of each group.
    runs_us: [Range<u64>; PAUSE_GROUP_COUNT],
    /// The time of the last event that was scheduled for the end of a pause.
    resume_at_us: u64,
}

fn scale_duration(duration_us: u64, factor: f64) -> u64 {
    (duration_us as f64 * factor) as u64
}

impl Host {
    pub(super) fn new(config: HostConfig) -> Self {
        Self {
            cpu_slowdown: 1.0,
            disk_slowdown: 1.0,
            disk_bytes_per_us: DISK_BYTES_PER_US,
            cpu_stalled_until_us: 0,
            pause_and_run_us: None,
            disk_stalled_until_us: 0,
            link_bytes_per_second: None,
            received_bytes: 0,
            link_idle_at_us: [0; 2],
            idle_core_count: config.cores_per_host,
            run_queue: VecDeque::new(),
            disk_idle_at_us: 0,
            runs_us: Default::default(),
            resume_at_us: 0,
        }
    }

    /// Returns the first time from `now_us` on at which `group` is not paused.
    fn find_run_start_us(&mut self, group: usize, now_us: u64, rng: &mut impl Rng) -> u64 {
        let Some((pause_us, run_us)) = self.pause_and_run_us else { return now_us };
        let range_us = &mut self.runs_us[group];
        while range_us.end <= now_us {
            let start_us = range_us.end + rng.random_range(pause_us / 2..=pause_us * 3 / 2);
            *range_us = start_us..start_us + rng.random_range(run_us / 2..=run_us * 3 / 2);
        }
        range_us.start.max(now_us)
    }

    pub(crate) fn get_stall_end_us(&self) -> u64 {
        self.cpu_stalled_until_us.max(self.disk_stalled_until_us)
    }

    pub(super) fn get_duration_us(&self, cpu_us: u64) -> u64 {
        scale_duration(cpu_us, self.cpu_slowdown)
    }

    /// Returns the time at which a sync of `byte_count` bytes ends.
    pub(super) fn reserve_disk(&mut self, now_us: u64, byte_count: u64) -> u64 {
        let service_us =
            scale_duration(SYNC_SERVICE_US + byte_count / self.disk_bytes_per_us, self.disk_slowdown);
        self.disk_idle_at_us = self.disk_idle_at_us.max(self.disk_stalled_until_us).max(now_us) + service_us;
        self.disk_idle_at_us + scale_duration(SYNC_LATENCY_US, self.disk_slowdown)
    }

    /// Returns the time at which `packet` has passed the link.
    pub(super) fn reserve_link(&mut self, now_us: u64, packet: &Packet, is_inbound: bool) -> u64 {
        let Some(rate) = self.link_bytes_per_second else { return now_us };
        let (byte_count, idle_at_us) =
            (packet.bytes.len() as u64, &mut self.link_idle_at_us[usize::from(is_inbound)]);
        self.received_bytes += if is_inbound { byte_count } else { 0 };
        *idle_at_us = now_us.max(*idle_at_us) + byte_count * SECOND / rate;
        *idle_at_us
    }
}

impl Simulation {
    /// Returns `None` without [`Config::hosts`](crate::Config::hosts).
    pub fn get_host_index(&self, process: ProcessId) -> Option<usize> {
        process.checked_rem(self.hosts.len())
    }

    /// Returns the hosts of `ends`, if `packet` passes a limited link between them.
    pub(super) fn find_limited_hosts(&self, ends: [ProcessId; 2], packet: &Packet) -> Option<[usize; 2]> {
        let hosts = [self.get_host_index(ends[0])?, self.get_host_index(ends[1])?];
        let is_limited = hosts.iter().any(|&host| self.hosts[host].link_bytes_per_second.is_some());
        (is_limited && hosts[0] != hosts[1] && packet.message.is_bulk()).then_some(hosts)
    }

    /// Holds `event` until the protocol thread of `process` gets a core.
    pub(super) fn queue_event(&mut self, host: usize, process: ProcessId, event: Event) {
        let instance = self.get_instance(process);
        instance.inbox.push_back(event);
        if !std::mem::replace(&mut instance.is_runnable, true) {
            self.queue_thread(host, process, None);
        }
    }

    pub(super) fn queue_thread(&mut self, host: usize, process: ProcessId, job: Option<(u64, JobResult)>) {
        let instance_id = self.get_instance(process).id;
        self.hosts[host].run_queue.push_back(Thread { process, instance_id, job, queued_at_us: self.now_us });
        if self.hosts[host].idle_core_count > 0 {
            self.push_scheduled(self.now_us, Scheduled::Host { host, preempted: None });
        }
    }

    /// Takes the core from `preempted`, and starts a time slice on each idle core.
    pub(super) fn run_host(&mut self, host: usize, preempted: Option<Thread>) {
        if let Some(thread) = preempted {
            self.end_slice(host, thread);
            self.hosts[host].idle_core_count += 1;
        }
        let (start_us, stalled_until_us) = (self.now_us, self.hosts[host].cpu_stalled_until_us);
        if stalled_until_us > start_us {
            return self.push_scheduled(stalled_until_us, Scheduled::Host { host, preempted: None });
        }
        while self.hosts[host].idle_core_count > 0
            && let Some(mut thread) = self.take_runnable_thread(host)
        {
            if !self.is_running(thread.process, thread.instance_id) {
                continue;
            }
            if let Some((remaining_us, _)) = &mut thread.job {
                let cpu_us = TIME_SLICE_US.min(*remaining_us);
                *remaining_us -= cpu_us;
                self.now_us += self.hosts[host].get_duration_us(cpu_us);
            } else {
                self.run_protocol_thread(
                    thread.process,
                    start_us + self.hosts[host].get_duration_us(TIME_SLICE_US),
                );
            }
            let end_us = std::mem::replace(&mut self.now_us, start_us);
            self.hosts[host].idle_core_count -= 1;
            self.push_scheduled(end_us, Scheduled::Host { host, preempted: Some(thread) });
        }
    }

    /// Takes the first thread that is not paused. If all are, the host runs again at the end of the first pause.
    fn take_runnable_thread(&mut self, index: usize) -> Option<Thread> {
        let (host_count, mut resume_at_us) = (self.hosts.len(), u64::MAX);
        let host = &mut self.hosts[index];
        for position in 0..host.run_queue.len() {
            let group = host.run_queue[position].process / host_count % PAUSE_GROUP_COUNT;
            resume_at_us = resume_at_us.min(host.find_run_start_us(group, self.now_us, &mut self.rng));
            if resume_at_us == self.now_us {
                return host.run_queue.remove(position);
            }
        }
        if resume_at_us < u64::MAX && std::mem::replace(&mut host.resume_at_us, resume_at_us) != resume_at_us
        {
            self.push_scheduled(resume_at_us, Scheduled::Host { host: index, preempted: None });
        }
        None
    }

    /// Handles events until none is left or `end_us` has passed, and then advances the validator.
    fn run_protocol_thread(&mut self, process: ProcessId, end_us: u64) {
        if self.get_instance(process).paused_events.is_some() {
            return;
        }
        self.charge_work(process, Counters::from_cpu_us(costs::WAKE_US));
        while self.now_us <= end_us
            && let Some(event) = self.get_instance(process).inbox.pop_front()
        {
            self.handle_event(process, event);
        }
        self.advance(process);
    }

    fn end_slice(&mut self, host: usize, thread: Thread) {
        if !self.is_running(thread.process, thread.instance_id) {
            return;
        }
        let instance = self.get_instance(thread.process);
        match thread.job {
            Some((0, mut result)) => {
                result.wait_us = self.now_us.saturating_sub(thread.queued_at_us + result.cpu_us);
                self.dispatch(thread.process, Event::Input(Input::JobFinished(result)))
            }
            None if instance.inbox.is_empty() => instance.is_runnable = false,
            _ => self.hosts[host].run_queue.push_back(thread),
        }
    }
}
