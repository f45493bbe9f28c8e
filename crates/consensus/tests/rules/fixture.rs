//! One voter with its tree and its log.

use std::sync::Arc;

use tiercert_consensus::*;
use tiercert_types::*;

pub const SLOTS: SlotSchedule = SlotSchedule { origin_ms: 1_000_000, interval_ms: 500 };
pub const CURRENT_SLOT: Slot = 100;

struct AcceptAll;

impl Verify<Certificate> for AcceptAll {
    fn verify(&self, _: &Certificate) -> bool {
        true
    }
}

pub fn certify(statement: Statement) -> Verified<Certificate> {
    let aggregate = Aggregate { signers: Bitmap::full(4), signature: Default::default() };
    Verified::new(Certificate { statement, aggregate }, &AcceptAll).unwrap()
}

pub fn build_genesis() -> Arc<Block> {
    Arc::new(Block::seal(Header::default(), Metadata::for_genesis(4).encode(&Commitments::default()), []))
}

pub fn build_schedule() -> Schedule {
    Schedule::new(ValidatorIndex::iter_all(4).collect(), 3, SLOTS.interval_ms)
}

pub fn seal_child(
    parent: &Block,
    header: Header,
    report: Bitmap,
    transactions: &[Transaction],
) -> Arc<Block> {
    let schedule = build_schedule();
    let metadata =
        schedule.build_metadata(&schedule.decode_metadata(&parent.metadata).unwrap(), &header, report);
    Arc::new(Block::seal(header, metadata.encode(&Commitments::default()), transactions))
}

pub fn build_header(parent: &Block, view: u64) -> Header {
    let (height, slot) = (parent.header.height + 1, parent.header.slot + 1);
    Header { height, view, slot, proposer: (view % 4) as u32, parent_hash: parent.hash, ..Header::default() }
}

pub fn build_child(parent: &Block, view: u64, transactions: &[Transaction]) -> Arc<Block> {
    seal_child(parent, build_header(parent, view), Bitmap::full(4), transactions)
}

pub fn build_transaction(payload: u8) -> Transaction {
    Transaction { payload: vec![payload].into(), expires_at_ms: SLOTS.origin_ms + 60_000 }
}

pub fn build_prepare(block: &Block) -> Statement {
    Statement::Prepare { view: block.header.get_view(), block_hash: block.hash }
}

pub fn build_commit(block: &Block) -> Statement {
    BlockId::new(block).to_statement()
}

pub fn build_skip(view: u64) -> Statement {
    Statement::Skip { view: View(view) }
}

pub struct Node {
    pub voter: Voter,
    pub tree: BlockTree,
    pub log: DurableState,
    pub included: TransactionIndex,
    pub next_epoch_hash: Option<Hash>,
}

impl Node {
    pub fn restart(log: DurableState) -> Self {
        let root = log.tip.as_ref().map_or_else(build_genesis, |tip| tip.block.clone());
        let tree =
            BlockTree::restore(root, log.blocks.values().cloned(), log.proofs.keys().copied().map(certify));
        Self {
            voter: Voter::restore(3, &log, &tree).0,
            tree,
            log,
            included: TransactionIndex::default(),
            next_epoch_hash: None,
        }
    }

    pub fn start_voting() -> Self {
        let mut node = Self::restart(DurableState::default());
        node.recover(RecoveryEvent::Stalled { peer_count: 2 });
        node
    }

    pub fn recover(&mut self, event: RecoveryEvent) -> Phase {
        self.handle(Event::Recovery(event));
        self.voter.get_recovery().get_phase()
    }

    /// Completes every sync at once, and returns the statements of the permitted vote-key signatures.
    pub fn handle(&mut self, event: Event) -> Vec<Statement> {
        let mut statements = Vec::new();
        for action in self.voter.handle(event, &mut self.tree) {
            match action {
                Action::Persist(records) => {
                    records.iter().for_each(|record| self.log.apply(record));
                    statements.extend(self.handle(Event::Synced));
                }
                Action::SignVote(permit) => statements.push(permit.get_statement()),
                Action::SignShare(_) | Action::Propose(_) => {}
            }
        }
        statements
    }

    /// Appends the records that `event` causes, and leaves their sync outstanding.
    pub fn start_sync(&mut self, event: Event) {
        for action in self.voter.handle(event, &mut self.tree) {
            let Action::Persist(records) = action else { panic!("unexpected {action:?}") };
            records.iter().for_each(|record| self.log.apply(record));
        }
    }

    /// Lists the votes that a start from `log` sends again.
    pub fn list_repeated_votes(log: &DurableState) -> Vec<Statement> {
        let get_vote = |action| match action {
            Action::SignVote(permit) => Some(permit.get_statement()),
            _ => None,
        };
        Voter::restore(3, log, &Self::restart(log.clone()).tree).1.into_iter().filter_map(get_vote).collect()
    }

    pub fn validate(&self, block: &Arc<Block>) -> Result<ValidBlock, ProposalError> {
        let validation = Validation {
            epoch: Epoch::ZERO,
            slots: SLOTS,
            max_transaction_count: SLOTS.get_max_transaction_count(64_000),
            schedule: &build_schedule(),
            tree: &self.tree,
            included: Some(&self.included),
            next_epoch_hash: self.next_epoch_hash,
            now_ms: SLOTS.get_time_ms(CURRENT_SLOT),
            verify_votes: &|_| true,
            verify_execution: &|_, _| true,
        };
        validation.validate_block(block, &[])
    }

    pub fn receive_proposal(&mut self, block: &Arc<Block>) -> Vec<Statement> {
        self.handle(Event::Proposal(self.validate(block).unwrap()))
    }

    pub fn insert_certificate(&mut self, statement: Statement) {
        self.tree.insert_certificate(certify(statement));
    }

    pub fn advance_root(&mut self, block: &Arc<Block>) {
        self.insert_certificate(build_commit(block));
        self.tree.insert_proven_block(block);
        self.tree.advance_root().unwrap();
    }

    pub fn insert_prepared(&mut self, block: &Arc<Block>) {
        self.insert_certificate(build_prepare(block));
        self.tree.insert_proven_block(block);
    }
}
