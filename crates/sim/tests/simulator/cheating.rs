//! Real key ceremonies with cheating validators, in a chain with random faults. The handover that follows uses mock keys.

use std::{cell::RefCell, collections::BTreeSet};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_dkg::{
    Chunk, FaultKind, Participant, Step,
    testing::{Cluster, Defect},
};
use tiercert_protocol::{CeremonyUpdate, Input};
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, ProposalTactic, SECOND, Simulation, Tactics};
use tiercert_types::{ClientId, Level, Parameters, ValidatorIndex, get_fault_bound, get_threshold};

use crate::{
    epochs::{apply_fault, run_seeds, wait_for_epoch},
    support::*,
};

const OLD_COUNT: usize = 10;
const PROCESS_COUNT: usize = 14;
const CHEATERS: [ProcessId; 2] = [3, 7];
/// The third faulty validator.
const DISK_VICTIM: ProcessId = 5;

struct Run {
    simulation: Simulation,
    cluster: Cluster,
    rng: ChaCha8Rng,
    /// Of each cheater, once it is asked.
    dealings: [Vec<Chunk>; CHEATERS.len()],
}

impl Run {
    /// The cheaters publish an invalid dealing, complain about a correct dealer, attest, and send a wrong mask.
    fn forge_chunks(&mut self, cheater_index: usize) -> Vec<Chunk> {
        let Some(status) = self.cluster.ceremony.get_status().change else { return Vec::new() };
        let forger = self.cluster.get_forger(CHEATERS[cheater_index]);
        let has_fault = |kind| status.faults.iter().any(|fault| fault.kind == kind);
        let index = OLD_COUNT + self.rng.random_range(8..PROCESS_COUNT - 2);
        let defects = [
            Defect::WrongPlaintext { index, offset: 1 },
            Defect::OversizedPlaintext { index },
            Defect::WrongDegree { index, offset: 1 },
            Defect::WrongConstant,
            Defect::OutsideSubgroup { index },
        ];
        let dealing = &mut self.dealings[cheater_index];
        match status.step {
            Step::Deal if dealing.is_empty() => {
                *dealing = forger.create_dealing(defects.choose(&mut self.rng).copied());
                dealing.clone()
            }
            Step::Deal => dealing.clone(),
            Step::Attest if has_fault(FaultKind::FalseComplaint) => vec![forger.create_attestation(true)],
            Step::Attest => {
                let dealer = forger.iter_dealers().find(|&dealer| !CHEATERS.contains(&(dealer as usize)));
                vec![forger.create_complaint(dealer.expect("a correct dealing remains"), self.rng.random())]
            }
            Step::Mask => vec![forger.create_mask(&[[1; 32]])],
            _ => Vec::new(),
        }
    }

    /// Evaluates the new final blocks, and passes the result to each node that has them.
    fn exchange_chunks(&mut self) {
        for block in &self.simulation.get_chain()[self.cluster.blocks.len()..] {
            self.cluster.append_block(block.header.clone(), block.get_system_data());
        }
        let filter = self.cluster.ceremony.get_filter().clone();
        for process in 0..PROCESS_COUNT {
            let (node, is_joiner) = (&mut self.cluster.nodes[process], process >= OLD_COUNT);
            if !is_joiner && self.simulation.get_height(process, Level::Preliminary) < filter.get_height() {
                continue;
            }
            let mut own_chunks = match CHEATERS.iter().position(|&cheater| cheater == process) {
                Some(cheater_index) => self.forge_chunks(cheater_index),
                None => node.participant.collect_chunks(&self.cluster.ceremony, &node.eligibility).unwrap(),
            };
            let submissions = self.cluster.submissions.iter();
            for submission in submissions.filter(|other| other.get_approval().validator == to_index(process))
            {
                own_chunks.extend(submission.collect_chunks(&self.cluster.ceremony));
            }
            if is_joiner {
                let (upstream, client) = (self.rng.random_range(0..OLD_COUNT), ClientId(process as u64));
                for batch in filter.split_into_batches(own_chunks) {
                    self.simulation.inject_input(upstream, Input::RelayedChunks { client, batch });
                }
            } else {
                let update =
                    CeremonyUpdate { filter: filter.clone(), own_chunks, unreachable_peers: Vec::new() };
                self.simulation.inject_input(process, Input::Ceremony(Box::new(update)));
            }
        }
    }

    fn apply_random_fault(&mut self) {
        apply_fault(&mut self.simulation, &mut self.rng, Some(DISK_VICTIM));
        if self.rng.random_bool(0.15) {
            let fault = *[DiskFault::Old, DiskFault::Copy, DiskFault::Empty].choose(&mut self.rng).unwrap();
            self.simulation.replace_disk(DISK_VICTIM, fault);
        }
        for (process, node) in self.cluster.nodes.iter_mut().enumerate() {
            if self.simulation.get_validator(process).is_none() && process < OLD_COUNT {
                let participant = Participant::new(node.vote_secret.clone(), node.share.clone());
                node.participant = participant.with_dealing_seed(self.rng.random());
            }
        }
    }

    /// Applies `fault_count` random faults, and then starts all processes.
    fn run_until(&mut self, fault_count: usize, condition: impl Fn(&Cluster) -> bool) -> TestResult {
        for round in 0..240 {
            if round < fault_count {
                self.apply_random_fault();
            } else {
                (0..PROCESS_COUNT).for_each(|process| self.simulation.start(process));
            }
            self.simulation.run_for(500 * MILLISECOND)?;
            self.exchange_chunks();
            if condition(&self.cluster) {
                return Ok(());
            }
        }
        panic!("timeout after 120 s: {:#?}", self.cluster.ceremony.get_status());
    }
}

fn run_cheating_ceremony(seed: u64) -> TestResult {
    assert_eq!(CHEATERS.len() + 1, get_fault_bound(OLD_COUNT));
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let config =
        Config { seed, joiner_count: PROCESS_COUNT - OLD_COUNT, ..build_config(PROCESS_COUNT, &CHEATERS) };
    let mut simulation = start_cluster(config)?;
    let tactics = [ProposalTactic::Equivocation, ProposalTactic::Colluding, ProposalTactic::Withheld];
    let proposals = *tactics.choose(&mut rng).unwrap();
    simulation.set_tactics(Tactics { assembles_certificates: true, proposals, ..Tactics::default() });
    let cluster = Cluster::new(OLD_COUNT, 1, PROCESS_COUNT);
    let (members, mut run) =
        (Vec::from_iter(2..PROCESS_COUNT), Run { simulation, cluster, rng, dealings: Default::default() });

    // The latest approvers are the first dealers, so at least one of the f+1 dealings is a cheater's.
    let change = run.cluster.create_change(members.clone());
    let correct = Vec::from_iter((0..PROCESS_COUNT).filter(|process| !CHEATERS.contains(process)));
    let first_approvers = &correct[..get_threshold(OLD_COUNT) - CHEATERS.len()];
    for approvers in [first_approvers, &CHEATERS] {
        let submissions =
            approvers.iter().map(|&node| run.cluster.get_forger(node).approve_unchecked(&change));
        run.cluster.submissions.extend(Vec::from_iter(submissions));
        run.run_until(0, |cluster| {
            cluster
                .submissions
                .iter()
                .all(|submission| submission.collect_chunks(&cluster.ceremony).is_empty())
        })?;
    }
    for step in [Step::Deal, Step::Attest, Step::Mask] {
        let fault_count = run.rng.random_range(0..6);
        run.run_until(fault_count, |cluster| cluster.get_change_status().step as u8 > step as u8)?;
    }

    let status = run.cluster.get_change_status();
    let kinds = BTreeSet::from_iter(status.faults.iter().map(|fault| fault.kind));
    println!("seed {seed}: {} blocks, {kinds:?}", run.cluster.blocks.len());
    assert_eq!(status.step, Step::Ready);
    assert!(kinds.contains(&FaultKind::FalseComplaint), "{kinds:?}");
    let is_cheater = |index: ValidatorIndex| CHEATERS.contains(&index.as_usize());
    assert!(status.faults.iter().all(|fault| fault.validator.old_index.is_some_and(is_cheater)));
    let next_epoch = run.cluster.ceremony.get_next_epoch().unwrap();
    assert_eq!(next_epoch.group_key, run.cluster.genesis.group_key);
    // This compares each share with its public keys.
    for &process in &correct[2..] {
        run.cluster.nodes[process].participant.derive_share(&run.cluster.ceremony).unwrap();
    }
    FOUND_KINDS.with_borrow_mut(|found| found.extend(kinds));

    let Run { mut simulation, .. } = run;
    (0..PROCESS_COUNT).for_each(|process| simulation.start(process));
    wait_until_ready(&mut simulation, &correct[..OLD_COUNT - CHEATERS.len()], 60 * SECOND)?;
    simulation.start_change(&members, Parameters::default());
    wait_for_epoch(&mut simulation, 1, 60 * SECOND)?;
    simulation.wait_for_new_block(&correct[2..], Level::Saved, 60 * SECOND)?;
    simulation.finish()
}

thread_local! {
    /// The misbehaviour that the seeds so far have proved.
    static FOUND_KINDS: RefCell<BTreeSet<FaultKind>> = const { RefCell::new(BTreeSet::new()) };
}

#[test]
fn random_changes_with_cheating_dealers_false_complaints_and_wrong_masks_keep_the_promises() {
    run_seeds(0..12, run_cheating_ceremony);
    let expected =
        [FaultKind::WrongValue, FaultKind::WrongPolynomial, FaultKind::FalseComplaint, FaultKind::WrongMask];
    assert_eq!(FOUND_KINDS.take(), BTreeSet::from(expected));
}
