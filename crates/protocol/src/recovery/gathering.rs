//! One gatherer's part in one survey: it collects nonces, then answers, and passes the result down.

use tiercert_types::{Bitmap, Hash, ValidatorIndex, View};

use super::{
    environment::Environment,
    groups::AnswerTally,
    tree::{Level, LevelTimeouts, Subset},
};
use crate::{
    message::{AnswerGroup, NoncePath, SurveyOptions, SurveyStep},
    nonce::NonceTree,
    overlay::outbox::Outbox,
};

/// The most members of one subset that are called: 1, 2, 4 and 8 at a time.
const MAX_CALL_COUNT: usize = 15;

/// The sender of a call, and the id in it.
pub type Caller = (ValidatorIndex, u64);

struct Child {
    subset: Subset,
    /// The members to call, in order.
    candidates: Vec<ValidatorIndex>,
    call_count: usize,
    called_at_us: u64,
}

/// A subset whose nonce has arrived.
struct Contributor {
    subset: Subset,
    peer: ValidatorIndex,
    nonce: Hash,
    has_answered: bool,
}

enum Stage {
    /// With the subsets whose nonce is missing.
    Nonces(Vec<Child>),
    Challenge(NonceTree),
    Answers(NonceTree, AnswerTally),
    Result(NonceTree),
    Finished,
}

pub struct Gathering {
    pub id: u64,
    pub level: Level,
    /// `None` at the origin.
    pub caller: Option<Caller>,
    pub options: SurveyOptions,
    contributors: Vec<Contributor>,
    stage: Stage,
    stage_started_at_us: u64,
}

impl Gathering {
    pub fn new(
        id: u64,
        level: Level,
        caller: Option<Caller>,
        options: SurveyOptions,
        environment: Environment,
    ) -> Self {
        let (context, config) = (environment.context, &environment.context.config);
        let children = level.list_subsets(config).into_iter().map(|subset| {
            let candidates = match subset.get_members(config).contains(&config.index) {
                true => vec![config.index],
                false => subset.select_candidates(options.rotation as usize, MAX_CALL_COUNT, context),
            };
            Child { subset, candidates, call_count: 0, called_at_us: 0 }
        });
        let (stage, stage_started_at_us) = (Stage::Nonces(children.collect()), context.now.monotonic_us);
        Self { id, level, caller, options, contributors: Vec::new(), stage, stage_started_at_us }
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished)
    }

    /// Whether this gathering has sent the nonce of `path` to `sender`, and awaits its next step.
    pub fn is_addressed(&self, sender: ValidatorIndex, path: &NoncePath) -> bool {
        self.caller.is_some_and(|(caller, _)| caller == sender)
            && matches!(&self.stage, Stage::Challenge(tree) | Stage::Result(tree) if tree.can_continue(path))
    }

    fn enter_stage(&mut self, stage: Stage, environment: Environment) {
        (self.stage, self.stage_started_at_us) = (stage, environment.context.now.monotonic_us);
    }

    /// The first member of a subset that responds gathers for it.
    pub fn handle_nonce(&mut self, peer: ValidatorIndex, nonce: Hash) {
        if let Stage::Nonces(children) = &mut self.stage
            && let Some(index) =
                children.iter().position(|child| child.candidates[..child.call_count].contains(&peer))
        {
            let subset = children.swap_remove(index).subset;
            self.contributors.push(Contributor { subset, peer, nonce, has_answered: false });
        }
    }

    pub fn handle_challenge(
        &mut self,
        upper: &NoncePath,
        min_view: View,
        environment: Environment,
        outbox: &mut Outbox,
    ) {
        match std::mem::replace(&mut self.stage, Stage::Finished) {
            Stage::Challenge(tree) => {
                for (index, contributor) in self.contributors.iter().enumerate() {
                    let step =
                        SurveyStep::Challenge { id: self.id, path: tree.build_path(index, upper), min_view };
                    environment.send_step([contributor.peer], step, outbox);
                }
                let tally = AnswerTally::new(upper.compute_root(), min_view);
                self.enter_stage(Stage::Answers(tree, tally), environment);
            }
            stage => self.stage = stage,
        }
    }

    pub fn handle_answers(
        &mut self,
        sender: ValidatorIndex,
        groups: Vec<AnswerGroup>,
        environment: Environment,
    ) {
        if let Stage::Answers(_, tally) = &mut self.stage
            && let Some(contributor) =
                self.contributors.iter_mut().find(|contributor| contributor.peer == sender)
            && !std::mem::replace(&mut contributor.has_answered, true)
        {
            let config = &environment.context.config;
            let members = contributor.subset.get_members(config).iter().copied();
            tally.insert_groups(sender, Bitmap::from_indices(config.validator_count, members), groups);
        }
    }

    /// Passes `groups` on unverified.
    pub fn handle_result(
        &mut self,
        upper: &NoncePath,
        groups: &[AnswerGroup],
        environment: Environment,
        outbox: &mut Outbox,
    ) {
        let Stage::Result(tree) = &self.stage else { return };
        for (index, contributor) in self.contributors.iter().enumerate() {
            let step = SurveyStep::Result { path: tree.build_path(index, upper), groups: groups.to_vec() };
            environment.send_step([contributor.peer], step, outbox);
        }
        self.stage = Stage::Finished;
    }

    pub fn poll(&mut self, environment: Environment, outbox: &mut Outbox) {
        let get_timeouts =
            |level: Level| level.get_timeouts(self.options, environment.timeout_us, environment.context);
        let (timeouts, origin_timeouts) = (get_timeouts(self.level), get_timeouts(Level::Cluster));
        let has_stage_ended = match self.stage {
            Stage::Nonces(_) => self.call_children(&timeouts, environment, outbox),
            Stage::Answers(..) => {
                self.contributors.iter().all(|contributor| contributor.has_answered)
                    || outbox.timers.poll(self.stage_started_at_us + timeouts.answers_us)
            }
            _ => outbox.timers.poll(self.stage_started_at_us + 4 * origin_timeouts.nonces_us),
        };
        if has_stage_ended {
            match std::mem::replace(&mut self.stage, Stage::Finished) {
                Stage::Nonces(_) => self.finish_nonces(environment, outbox),
                Stage::Answers(tree, tally) => self.finish_answers(tree, &tally, environment, outbox),
                _ => {}
            }
        }
    }

    /// Calls more members of each subset that is late or whose called members are unreachable. Returns whether no
    /// further nonce is awaited.
    fn call_children(
        &mut self,
        timeouts: &LevelTimeouts,
        environment: Environment,
        outbox: &mut Outbox,
    ) -> bool {
        let Stage::Nonces(children) = &mut self.stage else { return true };
        if outbox.timers.poll(self.stage_started_at_us + timeouts.nonces_us) {
            return true;
        }
        let (context, roles) = (environment.context, environment.context.get_current_roles());
        let are_unreachable =
            |peers: &[ValidatorIndex]| peers.iter().all(|&peer| context.failures.is_unreachable(peer));
        let (mut recipients, mut is_complete) = (Vec::new(), true);
        for Child { subset, candidates, call_count, called_at_us } in children.iter_mut() {
            let is_first_call = *call_count == 0;
            // Without an active member, the subset has failed unless it responds to the first call.
            if outbox.timers.poll(self.stage_started_at_us + timeouts.call_us)
                && !subset.get_members(&context.config).iter().any(|&member| roles.active.contains(member))
            {
                continue;
            }
            if *call_count < candidates.len()
                && (are_unreachable(&candidates[..*call_count])
                    || outbox.timers.poll(*called_at_us + timeouts.call_us))
            {
                let end = (2 * *call_count + 1).min(candidates.len());
                recipients.extend(&candidates[*call_count..end]);
                (*call_count, *called_at_us) = (end, context.now.monotonic_us);
            }
            is_complete &= !is_first_call && are_unreachable(candidates);
        }
        if let Some(child) = children.first() {
            let step =
                SurveyStep::Call { id: self.id, scope: child.subset.get_scope(), options: self.options };
            environment.send_step(recipients, step, outbox);
        }
        is_complete
    }

    fn finish_nonces(&mut self, environment: Environment, outbox: &mut Outbox) {
        let nonces = self.contributors.iter().map(|contributor| contributor.nonce);
        // The id makes the root differ from that of any other gathering, so that a path addresses only one.
        let tree = NonceTree::new(nonces, Hash::compute(&[&self.id.to_be_bytes()]));
        let nonce = tree.get_root();
        self.enter_stage(Stage::Challenge(tree), environment);
        match self.caller {
            Some((caller, id)) => environment.send_step([caller], SurveyStep::Nonce { id, nonce }, outbox),
            None => {
                let path = NoncePath { nonce, siblings: Vec::new() };
                self.handle_challenge(&path, environment.get_highest_view(), environment, outbox)
            }
        }
    }

    fn finish_answers(
        &mut self,
        tree: NonceTree,
        tally: &AnswerTally,
        environment: Environment,
        outbox: &mut Outbox,
    ) {
        let groups = tally.add_groups(environment.get_highest_view(), environment.verifier, outbox);
        let path = NoncePath { nonce: tree.get_root(), siblings: Vec::new() };
        self.enter_stage(Stage::Result(tree), environment);
        match self.caller {
            Some((caller, id)) => environment.send_step([caller], SurveyStep::Answers { id, groups }, outbox),
            None => self.handle_result(&path, &groups, environment, outbox),
        }
    }
}
