//! Stands in for the application of each process and its executor.

use tiercert_protocol::{ApplicationReport, ExecutionCost, Input};
use tiercert_types::{ApplicationCounters, Execution, ExecutionVote, Hash, Level, MAX_UNCERTIFIED_COUNT};

use super::{Event, Simulation};
use crate::{MILLISECOND, ProcessId};

#[derive(Clone, Copy, Debug)]
pub struct ApplicationBehavior {
    pub is_running: bool,
    /// The time for an empty block, and for each transaction.
    pub execution_us: u64,
    pub transaction_us: u64,
    pub max_block_gas: Option<u64>,
    /// Applications of different versions return different results.
    pub version: u8,
}

impl Default for ApplicationBehavior {
    fn default() -> Self {
        Self {
            is_running: true,
            execution_us: 10 * MILLISECOND,
            transaction_us: 0,
            max_block_gas: None,
            version: 0,
        }
    }
}

impl ApplicationBehavior {
    fn compute_duration_us(&self, transaction_count: u32) -> u64 {
        self.execution_us + self.transaction_us * u64::from(transaction_count)
    }
}

/// It outlasts a crash of the process.
#[derive(Default)]
pub(crate) struct Application {
    behavior: ApplicationBehavior,
    /// Every execution, from `initial_height` on.
    votes: Vec<ExecutionVote>,
    /// The instance for which an [`Event::Executed`] is scheduled.
    executing_instance_id: Option<u64>,
    /// The time of that event. An earlier one is left from an execution that a repair has ended.
    executed_at_us: u64,
    /// The last report, and the instance that got it.
    reported: Option<(u64, ApplicationReport)>,
}

impl Simulation {
    /// Restarts the application of `process` with `behavior`, at the last height at which its state is certified.
    pub fn restart_application(&mut self, process: ProcessId, behavior: ApplicationBehavior) {
        let matching_count = self.count_matching_executions(process);
        let application = &mut self.processes[process].application;
        application.behavior = behavior;
        application.votes.truncate(matching_count);
        self.poll_application(process);
    }

    /// Restarts the application of `process` with the default behavior, and with the last certified state of another node.
    pub fn restore_application(&mut self, process: ProcessId) {
        let mut last_hash = self.genesis.chain_id;
        let votes = self.iter_certified_executions().map(|execution| ExecutionVote {
            previous_hash: std::mem::replace(&mut last_hash, execution.compute_hash()),
            execution: execution.clone(),
        });
        self.processes[process].application.votes = votes.collect();
        self.processes[process].application.executing_instance_id = None;
        self.restart_application(process, ApplicationBehavior::default());
    }

    /// Those of the last block that any validator has delivered.
    pub fn get_application_counters(&self) -> Option<ApplicationCounters> {
        self.get_chain().last()?.commitments.application
    }

    pub fn iter_certified_executions(&self) -> impl Iterator<Item = &Execution> {
        self.get_chain().iter().flat_map(|block| &block.commitments.executions)
    }

    /// The number of leading executions of `process` that are certified.
    pub fn count_matching_executions(&self, process: ProcessId) -> usize {
        let pairs = self.processes[process].application.votes.iter().zip(self.iter_certified_executions());
        pairs.take_while(|(vote, certified)| vote.execution == **certified).count()
    }

    /// Returns how many application blocks `process` stores, or `None` if its application is down or has diverged.
    fn count_executable_blocks(&self, process: ProcessId) -> Option<usize> {
        let initial_height = self.config.initial_app_height?;
        let tip = self.get_chain()[..self.get_height(process, Level::Full).0 as usize].last();
        let stored = tip?.commitments.application?;
        let application = &self.processes[process].application;
        let compared_count =
            application.votes.len().min((stored.certified_app_height + 1 - initial_height) as usize);
        (application.behavior.is_running && self.count_matching_executions(process) >= compared_count)
            .then_some((stored.app_height + 1 - initial_height) as usize)
    }

    /// Reports the application's state to the validator, and starts the next execution.
    pub(crate) fn poll_application(&mut self, process: ProcessId) {
        let instance = self.processes[process].instance.as_ref();
        let Some(instance_id) = self.config.initial_app_height.and(instance).map(|instance| instance.id)
        else {
            return;
        };
        let max_block_gas = self.processes[process].application.behavior.max_block_gas;
        let mut report = ApplicationReport { max_block_gas, ..Default::default() };
        if let Some(block_count) = self.count_executable_blocks(process) {
            let Application { behavior, votes, executing_instance_id, .. } =
                &mut self.processes[process].application;
            report.is_ready = votes.len() + MAX_UNCERTIFIED_COUNT as usize >= block_count;
            report.votes = votes[votes.len().saturating_sub(MAX_UNCERTIFIED_COUNT as usize)..].to_vec();
            report.last_cost = votes.last().map(|ExecutionVote { execution, .. }| ExecutionCost {
                app_height: execution.app_height,
                transaction_count: execution.transaction_count,
                duration_us: behavior.compute_duration_us(execution.transaction_count),
            });
            if votes.len() < block_count && executing_instance_id.replace(instance_id) != Some(instance_id) {
                let behavior = *behavior;
                let vote = self.execute_next_block(process).expect("a block awaits its execution");
                let end_us = self.now_us + behavior.compute_duration_us(vote.execution.transaction_count);
                self.processes[process].application.executed_at_us = end_us;
                self.schedule(end_us, process, Event::Executed);
            }
        }
        let reported = (instance_id, report.clone());
        if self.processes[process].application.reported.replace(reported.clone()) != Some(reported) {
            self.schedule(self.now_us, process, Event::Input(Input::Application(report)));
        }
    }

    pub(super) fn finish_execution(&mut self, process: ProcessId) {
        let Application { executing_instance_id, executed_at_us, .. } = self.processes[process].application;
        if executing_instance_id.is_none() || self.now_us < executed_at_us {
            return;
        }
        let vote = self.execute_next_block(process);
        let application = &mut self.processes[process].application;
        application.executing_instance_id = None;
        application.votes.extend(vote);
        self.poll_application(process);
    }

    fn execute_next_block(&self, process: ProcessId) -> Option<ExecutionVote> {
        let Application { behavior, votes, .. } = &self.processes[process].application;
        self.count_executable_blocks(process).filter(|&block_count| votes.len() < block_count)?;
        let app_height = self.config.initial_app_height? + votes.len() as u64;
        let block = self.get_chain().iter().find(|block| {
            block.commitments.application.is_some_and(|counters| counters.app_height == app_height)
        })?;
        let previous_hash = votes.last().map_or(self.genesis.chain_id, |vote| vote.execution.compute_hash());
        let results_root = Hash::compute(&[&previous_hash.0, &block.hash.0, &[behavior.version]]);
        let execution = Execution {
            app_height,
            height: block.header.get_height(),
            transaction_count: block.header.transaction_count,
            results_root,
            app_hash: vec![behavior.version].into(),
        };
        Some(ExecutionVote { previous_hash, execution })
    }
}
