//! Draining validators while a change waits for an attestation.

use tiercert_dkg::{Step, testing::Cluster};
use tiercert_protocol::{CeremonyUpdate, Input, Retention};
use tiercert_sim::{Config, SECOND, Simulation, Violation};
use tiercert_types::DrainError;

use crate::{drain_operator::Operator, executions::stop_applications, support::*};

/// Above every height that these simulations reach.
const CURRENT_HEIGHT: usize = 1000;
const AT_RISK: Result<(), DrainError> = Err(DrainError::NextQuorumAtRisk { running_count: 4, threshold: 5 });

/// Seven validators change to 0 to 3 and the joiners 7 and 8, so t stays 5. The ceremony is at `height` or just after
/// the attestations, which `offline_nodes` omit.
fn start_operator(
    offline_nodes: &[usize],
    unreachable_nodes: &[usize],
    height: usize,
) -> Result<Operator, Violation> {
    start_operator_with_config(Config::new(7), offline_nodes, unreachable_nodes, height)
}

fn start_slow_cluster(config: Config) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(config);
    simulation.run_for(60 * SECOND)?;
    Ok(simulation)
}

fn start_operator_with_config(
    config: Config,
    offline_nodes: &[usize],
    unreachable_nodes: &[usize],
    height: usize,
) -> Result<Operator, Violation> {
    let mut cluster = Cluster::new(7, 1, 9);
    let change = cluster.create_change([0, 1, 2, 3, 7, 8]);
    offline_nodes.iter().for_each(|&node| cluster.nodes[node].is_online = false);
    cluster.start_change(&change);
    cluster.run_until(Step::Attest);
    cluster.run_blocks(1);
    (cluster.blocks.len()..height).for_each(|_| cluster.append_chunks(&[]));
    assert_eq!(cluster.get_change_status().waiting_for.len(), offline_nodes.len());
    let filter = cluster.ceremony.get_filter();
    let members = filter.find_next_set().unwrap().members;
    let unreachable_peers = Vec::from_iter(unreachable_nodes.iter().map(|&node| {
        members.iter().find(|member| member.vote_key == cluster.nodes[node].entry.vote_key).unwrap().peer_id
    }));
    let mut simulation = match config.parameters.max_delay_ms > 500 {
        true => start_slow_cluster(config)?,
        false => start_cluster(config)?,
    };
    for process in 0..7 {
        let unreachable_peers = unreachable_peers.clone();
        let update = CeremonyUpdate { filter: filter.clone(), own_chunks: Vec::new(), unreachable_peers };
        simulation.inject_input(process, Input::Ceremony(Box::new(update)));
    }
    Ok(Operator::new(simulation))
}

#[test]
fn stalled_change_permits_the_drains_that_leave_its_set_a_quorum() -> TestResult {
    let mut operator = start_operator(&[8], &[8], CURRENT_HEIGHT)?;
    assert_eq!(operator.drain_validator(0)?, Ok(()));
    assert_eq!(operator.drain_validator(1)?, AT_RISK);
    // The next set does not list it.
    assert_eq!(operator.drain_validator(6)?, Ok(()));
    Ok(())
}

#[test]
fn simultaneous_drains_leave_the_next_set_a_quorum() -> TestResult {
    let mut operator = start_operator(&[8], &[8], CURRENT_HEIGHT)?;
    [0, 1].into_iter().for_each(|process| operator.simulation.start_drain(process));
    assert!(operator.wait_for_results(&[0, 1])?.contains(&AT_RISK));
    Ok(())
}

#[test]
fn joiner_that_stopped_after_its_attestation_counts_as_absent() -> TestResult {
    let mut operator = start_operator(&[3], &[7], CURRENT_HEIGHT)?;
    assert_eq!(operator.drain_validator(0)?, AT_RISK);
    // The change waits for this validator, which attests only after its maintenance.
    assert_eq!(operator.drain_validator(3)?, Ok(()));
    Ok(())
}

#[test]
fn ceremony_that_lags_counts_every_member_as_an_attester() -> TestResult {
    let mut operator = start_operator(&[3], &[7], 0)?;
    assert_eq!(operator.drain_validator(3)?, AT_RISK);
    Ok(())
}

#[test]
fn member_without_application_counts_as_absent_before_and_after_its_attestation() -> TestResult {
    for offline_node in [8, 3] {
        let config = Config { initial_app_height: Some(100), ..Config::new(7) };
        let mut operator = start_operator_with_config(config, &[offline_node], &[], CURRENT_HEIGHT)?;
        stop_applications(&mut operator.simulation, [3]);
        assert_eq!(operator.drain_validator(0)?, AT_RISK);
        // The validator that needs maintenance can have it.
        assert_eq!(operator.drain_validator(3)?, Ok(()));
    }
    Ok(())
}

#[test]
fn validator_that_is_alone_in_its_region_learns_which_attesters_have_an_application() -> TestResult {
    let regions = vec![0, 1, 2, 1, 2, 1, 2];
    let config = Config { initial_app_height: Some(100), regions, ..Config::new(7) };
    for (stopped_application, expected) in [(None, Ok(())), (Some(3), AT_RISK)] {
        let mut operator = start_operator_with_config(config.clone(), &[8], &[8], CURRENT_HEIGHT)?;
        stop_applications(&mut operator.simulation, stopped_application);
        assert_eq!(operator.drain_validator(0)?, expected);
    }
    Ok(())
}

#[test]
fn attester_that_casts_no_store_vote_counts_as_absent() -> TestResult {
    for (has_damaged_files, expected) in [(false, Ok(())), (true, AT_RISK)] {
        let config = Config { regions: vec![0, 1, 2, 1, 2, 1, 2], ..Config::new(7) };
        let mut operator = start_operator_with_config(config, &[8], &[8], CURRENT_HEIGHT)?;
        operator.simulation.set_retention(3, Retention { has_damaged_files, ..Retention::default() });
        assert_eq!(operator.drain_validator(0)?, expected);
    }
    Ok(())
}

#[test]
fn drain_during_a_change_succeeds_at_any_time_although_surveys_are_rarer_than_trials() -> TestResult {
    for delay_s in [0, 7, 14, 21] {
        let mut config = Config::new(7);
        config.parameters.max_delay_ms = 1500;
        let mut operator = start_operator_with_config(config, &[8], &[8], CURRENT_HEIGHT)?;
        operator.simulation.run_for(delay_s * SECOND)?;
        assert_eq!(operator.drain_validator(0)?, Ok(()), "after {delay_s} s");
    }
    Ok(())
}
