//! The chain slows down for a region that cannot keep up, and for no other minority.

use tiercert_protocol::{Acknowledgement, BatchId, LaneMessage, Message};
use tiercert_sim::{Config, Host, MILLISECOND, ProcessId, Simulation, Violation};
use tiercert_types::development::Faults;

use crate::{
    admission::build_four_regions,
    load::{MEDIUM_BYTES, Run, Sender, get_seed_count},
    support::*,
    trials::run_trials,
};

const VALIDATOR_COUNT: usize = 16;
const REGION: [ProcessId; 4] = [3, 7, 11, 15];
const LOAD_BYTES_PER_SECOND: u64 = 1_000_000;
const HIGH_LOAD_BYTES_PER_SECOND: u64 = 2_600_000;

/// Returns the bytes per second that become final while `reporters` tell everybody that they receive nothing.
fn measure_rate(run: &mut Run, reporters: &[ProcessId], duration_s: u64) -> Result<u64, Violation> {
    let mut total_rate = 0;
    for _ in 0..duration_s {
        for (&reporter, source) in
            reporters.iter().flat_map(|reporter| std::iter::repeat(reporter).zip(0..VALIDATOR_COUNT))
        {
            let id = BatchId { source: to_index(source), sequence: Acknowledgement::LAG_REPORT_SEQUENCE };
            let report = Acknowledgement { validator: to_index(reporter), id, repair_wait_us: 0 };
            run.simulation.deliver_message(
                to_index(reporter),
                source,
                Message::Lane(LaneMessage::Acknowledgements(vec![report])),
            );
        }
        total_rate += run.apply_load(&[Sender::new(0..3, LOAD_BYTES_PER_SECOND, MEDIUM_BYTES)], 1)?;
    }
    Ok(total_rate / duration_s)
}

#[test]
fn false_reports_of_f_validators_in_several_regions_cost_no_rate() {
    run_trials(1, |trial| {
        let mut run = Run::start(trial, build_four_regions(VALIDATOR_COUNT), None)?;
        measure_rate(&mut run, &[3, 7, 6, 10, 5], 8)?;
        run.finish_without_refusal(2000)
    });
}

#[test]
fn false_reports_of_a_whole_region_leave_the_ordinary_load_and_have_no_lasting_effect() {
    run_trials(1, |trial| {
        let mut run = Run::start(trial, build_four_regions(VALIDATOR_COUNT), None)?;
        measure_rate(&mut run, &REGION, 2)?;
        let rate = measure_rate(&mut run, &REGION, 4)?;
        assert!(
            (200_000..LOAD_BYTES_PER_SECOND / 2).contains(&rate),
            "the limited rate is {rate} bytes per second"
        );
        measure_rate(&mut run, &[], 12)?;
        let load_percent = 100 * measure_rate(&mut run, &[], 4)? / LOAD_BYTES_PER_SECOND;
        run.trial.record_figure("percent below the load afterwards", 100u64.saturating_sub(load_percent), 15);
        run.finish().map(drop)
    });
}

/// Calls `set_fault` to begin a fault for `fault_ms` and to end it for `healthy_ms`, repeatedly for 20 s. All links are fast, so
/// the other regions must accept the whole load.
fn check_rate_under_fault(
    config: &Config,
    (fault_ms, healthy_ms): (u64, u64),
    set_fault: impl Fn(&mut Simulation, bool) + Sync,
) {
    const STEP_MS: u64 = 4;
    run_trials(get_seed_count().div_ceil(4), |trial| {
        let mut run = Run::start(trial, config.clone(), Some(1000))?;
        let senders = [Sender::new(0..3, HIGH_LOAD_BYTES_PER_SECOND, MEDIUM_BYTES)];
        run.apply_load(&senders, 3)?;
        let mut was_faulty = false;
        for time_ms in (0..26_000).step_by(STEP_MS as usize) {
            let is_faulty = time_ms < 20_000 && time_ms % (fault_ms + healthy_ms) < fault_ms;
            if std::mem::replace(&mut was_faulty, is_faulty) != is_faulty {
                set_fault(&mut run.simulation, is_faulty);
            }
            run.submit(0, &senders[0], (HIGH_LOAD_BYTES_PER_SECOND * STEP_MS / 1000) as usize);
            run.simulation.run_for(STEP_MS * MILLISECOND)?;
        }
        run.finish_without_refusal(2000)
    });
}

/// Applies the fault to each process of `REGION`.
fn check_rate_under_process_fault(durations_ms: (u64, u64), set_fault: fn(&mut Simulation, ProcessId, bool)) {
    check_rate_under_fault(&build_four_regions(VALIDATOR_COUNT), durations_ms, |simulation, is_faulty| {
        REGION.into_iter().for_each(|process| set_fault(simulation, process, is_faulty))
    });
}

/// `REGION` has the last of four hosts.
fn check_rate_under_host_fault(set_fault: fn(&mut Host, bool)) {
    let config = build_four_regions(VALIDATOR_COUNT).with_hosts(4, 2);
    check_rate_under_fault(&config, (20_000, 0), |simulation, is_faulty| {
        set_fault(&mut simulation.hosts[3], is_faulty)
    });
}

#[test]
fn paused_region_costs_no_rate() {
    for durations_ms in [(1500, 300), (1600, 4000)] {
        check_rate_under_process_fault(durations_ms, |simulation, process, is_paused| {
            if is_paused { simulation.pause(process) } else { simulation.resume(process) }
        });
    }
}

#[test]
fn partitioned_region_costs_no_rate() {
    for durations_ms in [(1500, 300), (300, 2500), (12_000, 8000)] {
        check_rate_under_fault(
            &build_four_regions(VALIDATOR_COUNT),
            durations_ms,
            |simulation, is_partitioned| {
                if is_partitioned {
                    simulation.partition(&REGION, false, durations_ms.0 * MILLISECOND);
                }
            },
        );
    }
}

#[test]
fn restarted_region_costs_no_rate() {
    check_rate_under_process_fault((8000, 12_000), |simulation, process, is_down| {
        if is_down { simulation.crash(process) } else { simulation.start(process) }
    });
}

#[test]
fn region_that_delays_its_messages_costs_no_rate() {
    check_rate_under_process_fault((20_000, 0), |simulation, process, is_delayed| {
        simulation
            .set_faults(process, Faults { delay_ms: if is_delayed { 1500 } else { 0 }, ..Faults::default() });
    });
}

#[test]
fn region_with_a_slow_disk_costs_no_rate() {
    check_rate_under_host_fault(|host, is_slow| host.disk_bytes_per_us = if is_slow { 4 } else { 2000 });
}

#[test]
fn region_on_a_starved_host_costs_no_rate() {
    check_rate_under_host_fault(|host, is_starved| host.cpu_slowdown = if is_starved { 50.0 } else { 1.0 });
}

#[test]
fn region_on_a_pausing_host_costs_no_rate() {
    check_rate_under_host_fault(|host, is_pausing| {
        host.pause_and_run_us = is_pausing.then_some((300 * MILLISECOND, 30 * MILLISECOND))
    });
}
