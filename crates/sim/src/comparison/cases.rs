//! The clusters, loads and faults of the comparison.

use std::{ops::Range, time::Duration};

use tiercert_network::testing::{ExcessPolicy, Path, Topology};
use tiercert_types::{MAX_PAYLOAD_BYTES, ValidatorIndex, development::Faults};

use crate::{Config, MILLISECOND, ProcessId, ProposalTactic, SECOND, Simulation, Tactics};

/// Links at packet level, with the real transport.
#[derive(Clone, Copy)]
pub struct PacketLinks {
    /// Between regions.
    loss_probability: f64,
    excess_policy: ExcessPolicy,
    /// Whether only validator 0 has [`Case::mbit_s`], and the others have 1 Gbit/s.
    is_one_slow: bool,
}

const QUEUED_LINKS: PacketLinks = PacketLinks {
    loss_probability: 0.0,
    excess_policy: ExcessPolicy::Queue(Duration::from_millis(50)),
    is_one_slow: false,
};

pub struct Case {
    pub name: &'static str,
    pub config: Config,
    /// The rate of the slowest link, at the start.
    pub mbit_s: u64,
    /// Without them, only uplinks are limited, and by default each validator has a host with a disk and four cores.
    pub packet_links: Option<PacketLinks>,
    pub transactions_per_second: u64,
    pub payload_bytes: usize,
    /// The transactions of this time are submitted at once, at its end.
    pub burst_interval_us: u64,
    /// Only this many of the validators get submissions.
    pub max_entry_count: usize,
    /// Each transaction is submitted to this many validators.
    pub copy_count: usize,
    /// The validators that get no submission, and whose rounds do not count.
    pub faulty: Vec<ProcessId>,
    /// Gets `faulty`, before the load.
    pub prepare: fn(&mut Simulation, &[ProcessId]),
    /// Likewise, after the warm-up.
    pub inject_fault: fn(&mut Simulation, &[ProcessId]),
}

impl Case {
    /// Transactions of 250 bytes on links of 1 Gbit/s.
    fn on_fast_links(name: &'static str, config: Config, transactions_per_second: u64) -> Self {
        Self {
            name,
            config,
            mbit_s: 1000,
            packet_links: None,
            transactions_per_second,
            payload_bytes: 250,
            burst_interval_us: 1,
            max_entry_count: usize::MAX,
            copy_count: 1,
            faulty: Vec::new(),
            prepare: |_, _| {},
            inject_fault: |_, _| {},
        }
    }

    /// The same bytes in a tenth of the transactions, which is simulated sooner.
    fn with_large_payloads(self) -> Self {
        let transactions_per_second = self.transactions_per_second / 10;
        Self { transactions_per_second, payload_bytes: 10 * self.payload_bytes, ..self }
    }

    /// 24 validators, with a load of `load_percent` of `mbit_s`.
    fn on_packet_links(name: &'static str, links: PacketLinks, mbit_s: u64, load_percent: u64) -> Self {
        let case = Self::on_fast_links(name, Config::new(24), 5 * mbit_s * load_percent);
        Self { mbit_s, packet_links: Some(links), ..case.with_large_payloads() }
    }

    /// 108 validators on 9 hosts of 2 cores, which lose 10 to 50% of their time in pauses.
    fn on_shared_hosts(name: &'static str, transactions_per_second: u64) -> Self {
        const HOST_COUNT: usize = 9;
        let regions = (0..108).map(|process| process % HOST_COUNT % 3).collect();
        let config = Config { regions, ..Config::new(0) }.with_hosts(HOST_COUNT, 2);
        let prepare = |simulation: &mut Simulation, _: &[ProcessId]| {
            let pauses_ms: [_; HOST_COUNT] = [10, 10, 10, 15, 20, 15, 25, 50, 20];
            for (host, pause_ms) in simulation.hosts.iter_mut().zip(pauses_ms) {
                host.pause_and_run_us = Some((pause_ms * MILLISECOND, (100 - pause_ms) * MILLISECOND));
            }
        };
        Self { prepare, ..Self::on_fast_links(name, config, transactions_per_second) }
    }

    /// Seven of 24 validators are Byzantine, under the bytes of 10,000 transactions a second.
    fn with_byzantine(name: &'static str, inject_fault: fn(&mut Simulation, &[ProcessId])) -> Self {
        let faulty = Vec::from_iter((1..22).step_by(3));
        let byzantine = faulty.iter().copied().map(ValidatorIndex::from_usize).collect();
        let case = Self::on_fast_links(name, Config { byzantine, ..Config::new(24) }, 10_000);
        Self { faulty, inject_fault, ..case.with_large_payloads() }
    }

    pub fn build_topology(&self, links: PacketLinks) -> Topology {
        // The network has one rate for each region, so validator 0 gets a copy of its region there.
        let Config { regions, delays_ms, .. } = &self.config;
        let origins = Vec::from_iter((0..delays_ms.len()).chain([regions[0]]));
        let build_path = |from: usize, to: usize| Path {
            delay: Duration::from_micros(delays_ms[from][to] * MILLISECOND + 100),
            loss_probability: if from == to { 0.0 } else { links.loss_probability },
            ..Path::default()
        };
        let build_row = |&from: &usize| origins.iter().map(|&to| build_path(from, to)).collect();
        let mut topology = Topology {
            node_regions: regions.clone(),
            paths: origins.iter().map(build_row).collect(),
            node_mbit_s: vec![Some(self.mbit_s as f64); origins.len()],
            excess_policy: links.excess_policy,
            mtu: 1500,
            congestion_control: String::new(),
        };
        if links.is_one_slow {
            topology.node_regions[0] = delays_ms.len();
            topology.node_mbit_s[..delays_ms.len()].fill(Some(1000.0));
        }
        topology
    }
}

/// The largest of the five regions.
const FROZEN_REGION: Range<ProcessId> = 0..7;

fn build_five_regions() -> Config {
    let sizes = [FROZEN_REGION.len(), 5, 5, 4, 4].into_iter().enumerate();
    Config {
        regions: sizes.flat_map(|(region, size)| vec![region; size]).collect(),
        delays_ms: vec![
            vec![0, 20, 45, 80, 100],
            vec![20, 0, 60, 90, 110],
            vec![45, 60, 0, 110, 60],
            vec![80, 90, 110, 0, 150],
            vec![100, 110, 60, 150, 0],
        ],
        ..Config::new(25)
    }
}

fn crash_all(simulation: &mut Simulation, processes: &[ProcessId]) {
    processes.iter().for_each(|&process| simulation.crash(process));
}

fn set_all_faults(simulation: &mut Simulation, processes: &[ProcessId], faults: &Faults) {
    processes.iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
}

pub fn list_cases() -> Vec<Case> {
    let lossy_links = PacketLinks { loss_probability: 0.01, ..QUEUED_LINKS };
    let policers =
        PacketLinks { excess_policy: ExcessPolicy::Policer { bucket_bytes: 500_000 }, ..QUEUED_LINKS };
    let one_slow_link = PacketLinks { is_one_slow: true, ..QUEUED_LINKS };
    // With these f of 24 validators down, every quorum needs validator 0.
    let spare_validators = Vec::from_iter((3..24).step_by(3));
    let mut cases = vec![
        Case::on_fast_links("ordinary", Config::new(24), 1000),
        Case::on_fast_links("ordinary-120", Config::new(120), 1000),
        Case::on_fast_links("rate-10000", Config::new(24), 10_000),
        Case::on_fast_links("rate-25000", Config::new(24), 25_000),
        Case::on_fast_links("rate-25000-120", Config::new(120), 25_000).with_large_payloads(),
        Case::on_shared_hosts("shared-hosts-1000", 1000),
        Case::on_shared_hosts("shared-hosts-3000", 3000).with_large_payloads(),
        Case::on_shared_hosts("shared-hosts-10000", 10_000).with_large_payloads(),
        Case::on_shared_hosts("shared-hosts-25000", 25_000).with_large_payloads(),
        Case { burst_interval_us: 2 * SECOND, ..Case::on_shared_hosts("shared-hosts-bursts", 1000) },
        Case { payload_bytes: MAX_PAYLOAD_BYTES, ..Case::on_shared_hosts("shared-hosts-largest", 20) },
        Case::on_packet_links("fitting-100-mbit", QUEUED_LINKS, 100, 20),
        Case::on_packet_links("overload-20-mbit", QUEUED_LINKS, 20, 100),
        Case::on_packet_links("overload-100-mbit", QUEUED_LINKS, 100, 100),
        Case {
            mbit_s: 40,
            ..Case::on_fast_links("overload-uplinks-120", Config::new(120), 20_000).with_large_payloads()
        },
        Case::on_packet_links("loss-fitting", lossy_links, 20, 10),
        Case::on_packet_links("loss-overload", lossy_links, 20, 100),
        Case::on_packet_links("policers", policers, 10, 100),
        Case {
            faulty: spare_validators.clone(),
            prepare: crash_all,
            ..Case::on_packet_links("slow-link", one_slow_link, 10, 200)
        },
        Case {
            faulty: spare_validators,
            prepare: |simulation, faulty| {
                simulation.hosts[0].disk_bytes_per_us = 1;
                crash_all(simulation, faulty);
            },
            ..Case::on_fast_links("slow-disk", Config::new(24), 10_000).with_large_payloads()
        },
        Case {
            inject_fault: |simulation, _| {
                let network = simulation.network.packet_network.as_mut().expect("the case has packet links");
                network.links.topology.node_mbit_s.fill(Some(4.0));
            },
            ..Case::on_packet_links("capacity-drop", QUEUED_LINKS, 40, 40)
        },
        Case {
            faulty: FROZEN_REGION.collect(),
            inject_fault: |simulation, faulty| faulty.iter().for_each(|&process| simulation.pause(process)),
            ..Case::on_fast_links("frozen-region", build_five_regions(), 25_000).with_large_payloads()
        },
        Case::with_byzantine("faulty-withholding", |simulation, faulty| {
            set_all_faults(simulation, faulty, &Faults { withhold: true, ..Faults::default() });
        }),
        Case::with_byzantine("faulty-equivocating", |simulation, faulty| {
            set_all_faults(simulation, faulty, &Faults { equivocate: true, ..Faults::default() });
        }),
        Case::with_byzantine("faulty-late-blocks", |simulation, _| {
            simulation
                .set_tactics(Tactics { proposals: ProposalTactic::LateSmallBlock, ..Tactics::default() });
        }),
    ];
    cases.extend(list_traffic_cases());
    cases
}

/// Legal traffic of unusual shapes, without faults.
fn list_traffic_cases() -> Vec<Case> {
    let build_case = |name, rate| Case::on_fast_links(name, Config::new(24), rate);
    let use_largest = |case| Case { payload_bytes: MAX_PAYLOAD_BYTES, ..case };
    let use_bursts = |case| Case { burst_interval_us: 5 * SECOND, ..case };
    vec![
        Case { payload_bytes: 8, ..build_case("traffic-smallest", 60_000) },
        use_largest(build_case("traffic-largest", 100)),
        use_largest(build_case("traffic-largest-overload", 400)),
        use_largest(Case {
            transactions_per_second: 8,
            ..Case::on_packet_links("traffic-largest-20-mbit", QUEUED_LINKS, 20, 20)
        }),
        Case { max_entry_count: 1, ..build_case("traffic-one-entry", 25_000) },
        Case {
            max_entry_count: 1,
            ..Case::on_packet_links("traffic-one-entry-100-mbit", QUEUED_LINKS, 100, 20)
        },
        use_bursts(build_case("traffic-bursts", 5000)),
        use_bursts(build_case("traffic-bursts-peak", 25_000).with_large_payloads()),
        Case { copy_count: 24, ..build_case("traffic-copies", 25_000).with_large_payloads() },
        Case { copy_count: 120, ..Case::on_fast_links("traffic-copies-120", Config::new(120), 1000) },
        Case { copy_count: 24, ..Case::on_packet_links("traffic-copies-100-mbit", QUEUED_LINKS, 100, 10) },
    ]
}
