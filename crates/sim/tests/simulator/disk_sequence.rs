//! Sequential disk faults at n = 4. At most one validator counts as faulty at any time, and none is Byzantine.
//!
//! Each test follows a counterexample to the floor P+2 as far as the fault bound allows. With P+3, the validator
//! that voted twice still counts as faulty when the counterexample needs the next disk fault.

use std::{cell::RefCell, rc::Rc};

use tiercert_protocol::Message;
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Violation};
use tiercert_types::{Hash, Level, Statement, View};

use crate::support::*;

/// A simulation in which each message is delayed until the script delivers it to one of its recipients.
struct Script {
    simulation: Simulation,
    pending: Rc<RefCell<Vec<(ProcessId, ProcessId, Message)>>>,
}

impl Script {
    /// Returns whether `condition` came to hold within 10 s.
    fn try_deliver_until(
        &mut self,
        is_allowed: impl Fn(ProcessId, ProcessId, &Message) -> bool,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<bool, Violation> {
        for _ in 0..10_000 {
            if condition(self) {
                return self.simulation.run_for(10 * MILLISECOND).map(|()| true);
            }
            let mut pending = self.pending.borrow_mut();
            for (sender, recipient, message) in
                pending.extract_if(.., |(from, to, message)| is_allowed(*from, *to, message))
            {
                self.simulation.deliver_message(to_index(sender), recipient, message);
            }
            drop(pending);
            self.simulation.run_for(MILLISECOND)?;
        }
        Ok(false)
    }

    fn deliver_until(
        &mut self,
        goal: &str,
        is_allowed: impl Fn(ProcessId, ProcessId, &Message) -> bool,
        condition: impl Fn(&Self) -> bool,
    ) -> TestResult {
        let is_reached = self.try_deliver_until(is_allowed, condition)?;
        assert!(is_reached, "timeout: {goal}\n{}", self.simulation.describe_processes());
        Ok(())
    }

    /// Ends the script. All validators must then finalize blocks, also after a restart of all.
    fn require_progress(mut self) -> TestResult {
        (self.simulation.network.filter, self.simulation.observer) = (None, None);
        for _ in 0..2 {
            (0..4).for_each(|process| self.simulation.start(process));
            self.simulation.wait_for_new_block(&[0, 1, 2, 3], Level::Saved, 120 * SECOND)?;
            (0..4).for_each(|process| self.simulation.crash(process));
        }
        Ok(())
    }

    /// Returns the block of a hedged prepare vote of `view` from `sender` to `recipient`, other than `excluded`.
    fn find_prepared(
        &self,
        (sender, recipient): (ProcessId, ProcessId),
        view: View,
        excluded: Hash,
    ) -> Option<Hash> {
        self.pending.borrow().iter().find_map(|(from, to, message)| match *message {
            Message::Vote {
                statement: Statement::Prepare { view: voted, block_hash }, attempt: 1.., ..
            } if (*from, *to, voted) == (sender, recipient, view) && block_hash != excluded => {
                Some(block_hash)
            }
            _ => None,
        })
    }

    fn get_view(&self, process: ProcessId) -> View {
        View(get_diagnostics(&self.simulation, process).roles.view)
    }

    fn is_voting(&self, process: ProcessId) -> bool {
        self.simulation.get_validator(process).unwrap().is_voting()
    }

    fn replace_disk(&mut self, process: ProcessId, fault: DiskFault) {
        assert!(
            (0..4).all(|other| other == process || !self.simulation.is_faulty(other)),
            "the fault bound is 1"
        );
        self.simulation.replace_disk(process, fault);
        self.simulation.start(process);
    }
}

fn is_vote(message: &Message, expected: Statement) -> bool {
    matches!(message, Message::Vote { statement, .. } if *statement == expected)
}

fn is_certificate(message: &Message, expected: Statement) -> bool {
    matches!(message, Message::Certificate(certificate) if certificate.statement == expected)
}

fn is_stripe(message: &Message, block_hash: Hash) -> bool {
    matches!(message, Message::Stripes { proposal, .. } if proposal.header.compute_hash() == block_hash)
}

fn is_recovery(message: &Message) -> bool {
    use Message::*;
    matches!(
        message,
        RecoveryRequest { .. }
            | RecoveryResponse(_)
            | Survey { .. }
            | ClockRequest { .. }
            | ClockResponse { .. }
    )
}

fn is_pull(message: &Message) -> bool {
    use Message::*;
    matches!(
        message,
        Progress(_)
            | StripeRequest { .. }
            | BlockRequest { .. }
            | Block(_)
            | FinalRequest { .. }
            | Final { .. }
    )
}

/// Tries to have two blocks X and Y prepared in one view v. If that succeeds, it calls `continuation` with the
/// validators A to D, v and both blocks.
fn prepare_two_blocks(
    continuation: impl FnOnce(&mut Script, [ProcessId; 4], View, [Hash; 2]) -> TestResult,
) -> TestResult {
    let config =
        Config { regions: vec![0; 4], reports_reachability: false, checks_rules: false, ..Config::new(4) };
    let mut simulation = start_cluster(config)?;
    simulation.run_for(300 * MILLISECOND)?;
    let roles = get_diagnostics(&simulation, 0).roles;
    let ([d, a, b, c], view) =
        ([0, 1, 2, 3].map(|offset| roles.proposers[offset] as ProcessId), View(roles.view + 1));
    let pending = Rc::new(RefCell::new(Vec::new()));
    let sink = pending.clone();
    simulation.network.filter = Some(Box::new(|_| false));
    simulation.observer = Some(Box::new(move |_, sender, recipients, message| {
        sink.borrow_mut().extend(recipients.iter().map(|&to| (sender, to.as_usize(), message.clone())));
    }));
    simulation.run_for(2500 * MILLISECOND)?;
    [a, b].into_iter().for_each(|process| simulation.back_up_disk(process));
    let mut script = Script { simulation, pending };
    let skip = Statement::Skip { view: view - 1 };

    let find_x = |script: &Script| script.find_prepared((a, b), view, Hash::default());
    script.deliver_until(
        "A alone holds the proof of v-1, and prepares X",
        |from, to, message| to == a && from != d && is_vote(message, skip),
        |script| find_x(script).is_some(),
    )?;
    let x = find_x(&script).unwrap();
    script.replace_disk(a, DiskFault::Old);
    script.deliver_until(
        "A resumes",
        |from, to, message| from != c && to != c && is_recovery(message),
        |script| script.is_voting(a),
    )?;
    script.deliver_until(
        "A prepares Y",
        |from, to, message| to == a && from != c && is_vote(message, skip),
        |script| script.find_prepared((a, b), view, x).is_some(),
    )?;
    let y = script.find_prepared((a, b), view, x).unwrap();
    let tip_height = script.simulation.get_height(b, Level::Full);
    script.replace_disk(a, DiskFault::Empty);
    script.deliver_until(
        "A has the floor v and the old blocks",
        |_, to, message| {
            is_recovery(message) || is_pull(message) || (to == a && matches!(message, Message::Full(_)))
        },
        |script| script.simulation.get_height(a, Level::Full) == tip_height,
    )?;
    let [prepare_x, prepare_y] = [x, y].map(|block_hash| Statement::Prepare { view, block_hash });
    script.deliver_until(
        "B holds the proof of X, and commits X",
        |_, to, message| {
            ([b, c].contains(&to) && is_stripe(message, x)) || (to == b && is_vote(message, prepare_x))
        },
        |script| script.get_view(b) > view,
    )?;
    script.simulation.crash(c);
    let has_passed_floor = script.try_deliver_until(
        |from, to, message| {
            let is_next_proposal =
                matches!(message, Message::Stripes { proposal, .. } if proposal.header.get_view() > view);
            [(a, b), (b, a)].contains(&(from, to))
                && (is_pull(message) || is_next_proposal || is_certificate(message, prepare_x))
        },
        |script| !script.simulation.is_faulty(a),
    )?;
    if !has_passed_floor {
        return script.require_progress();
    }
    script.replace_disk(b, DiskFault::Old);
    script.simulation.crash(d);
    [c, d].into_iter().for_each(|process| script.simulation.start(process));
    script.deliver_until(
        "B, C and D resume",
        |from, to, message| from != a && to != a && is_recovery(message),
        |script| [b, c, d].into_iter().all(|process| script.is_voting(process)),
    )?;
    script.deliver_until(
        "B holds the proof of Y",
        |_, to, message| {
            ([b, d].contains(&to) && is_stripe(message, y))
                || (to == b && is_vote(message, prepare_y))
                || (to == c && is_certificate(message, prepare_x))
        },
        |script| script.get_view(b) > view && script.get_view(c) > view,
    )?;
    continuation(&mut script, [a, b, c, d], view, [x, y])?;
    script.require_progress()
}

/// A and C hold the proof of X, B and D that of Y, and each rejects the other proof.
#[test]
fn three_sequential_disk_faults_cause_no_permanent_halt() -> TestResult {
    prepare_two_blocks(|script, [_, b, _, d], view, [_, y]| {
        script.deliver_until(
            "D holds the proof of Y",
            |from, to, message| {
                (from, to) == (b, d) && is_certificate(message, Statement::Prepare { view, block_hash: y })
            },
            |script| script.get_view(d) > view,
        )
    })
}

/// C delivers X. Then A and D lose the proof of X with their disks, one after the other, and extend Y.
#[test]
fn five_sequential_disk_faults_keep_p1() -> TestResult {
    prepare_two_blocks(|script, [a, b, c, d], view, [x, _]| {
        let height = script.simulation.get_height(c, Level::Preliminary) + 1;
        script.deliver_until(
            "C delivers X at the preliminary level",
            |from, to, message| {
                (to == d && is_certificate(message, Statement::Prepare { view, block_hash: x }))
                    || (from != b && to != b && is_pull(message))
                    || (to == c && is_vote(message, Statement::Commit { height, block_hash: x }))
            },
            |script| script.simulation.get_height(c, Level::Preliminary) == height,
        )?;
        script.simulation.observer = None;
        script.simulation.network.filter =
            Some(Box::new(move |message| !message.encode().windows(32).any(|window| window == x.0)));
        // B needs the first path, which it abandons once a view lasts 2.2 s. Restarts reset the view timeouts.
        for _ in 0..20 {
            if script.simulation.is_faulty(b) {
                (0..4).for_each(|process| script.simulation.crash(process));
                (0..4).for_each(|process| script.simulation.start(process));
                script.simulation.run_for(700 * MILLISECOND)?;
                script.simulation.crash(b);
                script.simulation.start(b);
                script.simulation.run_for(20 * SECOND)?;
            }
        }
        script.replace_disk(a, DiskFault::Empty);
        script
            .simulation
            .wait_until("A passes a floor", 300 * SECOND, |simulation| !simulation.is_faulty(a))?;
        script.replace_disk(d, DiskFault::Empty);
        script.simulation.run_for(300 * SECOND)
    })
}
