//! The last block of an epoch, its closing blocks, and the entry into the next epoch.

use std::sync::Arc;

use tiercert_consensus::*;
use tiercert_types::*;

use crate::fixture::*;

const NEXT_EPOCH_HASH: Hash = ByteArray([7; 32]);
const LAST: BlockKind = BlockKind::Last { next_epoch_hash: NEXT_EPOCH_HASH };

fn build_block(parent: &Block, view: u64, kind: BlockKind, transactions: &[Transaction]) -> Arc<Block> {
    let regular = build_child(parent, view, transactions);
    let metadata = build_schedule().decode_metadata(&regular.metadata).unwrap();
    Arc::new(Block::seal(regular.header.clone(), metadata.encode(&Commitments::new(kind, &[])), transactions))
}

fn build_close(view: u64, last: &Block) -> Statement {
    Statement::Close { view: View(view), height: last.header.get_height(), block_hash: last.hash }
}

#[test]
fn last_block_is_deferred_until_the_change_is_ready_and_must_name_it() {
    let (mut node, last) = (Node::start_voting(), build_block(&build_genesis(), 1, LAST, &[]));
    assert_eq!(node.validate(&last), Err(ProposalError::Deferred));
    node.next_epoch_hash = Some(Hash::default());
    assert_eq!(node.validate(&last), Err(Violation::Kind.into()));
    node.next_epoch_hash = Some(NEXT_EPOCH_HASH);
    assert_eq!(node.receive_proposal(&last), [build_prepare(&last)]);
}

#[test]
fn exactly_the_descendants_of_a_last_block_are_empty_closing_blocks() {
    let (mut node, genesis) = (Node::start_voting(), build_genesis());
    node.next_epoch_hash = Some(NEXT_EPOCH_HASH);
    assert_eq!(
        node.validate(&build_block(&genesis, 1, BlockKind::Closing, &[])),
        Err(Violation::Kind.into())
    );
    let mut parent = build_block(&genesis, 1, LAST, &[]);
    for view in 2..4 {
        node.insert_prepared(&parent);
        for (kind, transactions) in
            [(BlockKind::Regular, vec![]), (LAST, vec![]), (BlockKind::Closing, vec![build_transaction(1)])]
        {
            assert_eq!(
                node.validate(&build_block(&parent, view, kind, &transactions)),
                Err(Violation::Kind.into())
            );
        }
        parent = build_block(&parent, view, BlockKind::Closing, &[]);
        assert!(node.validate(&parent).is_ok());
    }
}

#[test]
fn closing_block_gets_a_close_vote_and_no_share_also_after_a_restart() {
    let (mut node, last) = (Node::start_voting(), build_block(&build_genesis(), 1, LAST, &[]));
    let first = build_block(&last, 2, BlockKind::Closing, &[]);
    for block in [&last, &first, &build_block(&first, 3, BlockKind::Closing, &[])] {
        node.insert_prepared(block);
    }
    node.start_sync(Event::Prepared(View(3)));
    let actions = node.voter.handle(Event::Synced, &mut node.tree);
    assert!(
        matches!(&actions[..], [Action::SignVote(permit)] if permit.get_statement() == build_close(3, &last))
    );
    assert_eq!(Node::list_repeated_votes(&node.log), [build_close(3, &last)]);
}

#[test]
fn skip_vote_excludes_the_close_vote() {
    let (mut node, last) = (Node::start_voting(), build_block(&build_genesis(), 1, LAST, &[]));
    node.insert_prepared(&last);
    assert_eq!(node.handle(Event::Timeout(View(2))), [build_skip(2)]);
    node.insert_prepared(&build_block(&last, 2, BlockKind::Closing, &[]));
    assert_eq!(node.handle(Event::Prepared(View(2))), []);
}

#[test]
fn close_votes_make_the_last_block_final_and_not_the_closing_block() {
    let (mut node, last) = (Node::start_voting(), build_block(&build_genesis(), 1, LAST, &[]));
    assert_eq!(node.handle(Event::Timeout(View(1))), [build_skip(1)]);
    node.insert_prepared(&last);
    node.insert_prepared(&build_block(&last, 2, BlockKind::Closing, &[]));
    assert_eq!(node.handle(Event::Final(Height(1))), []);
    node.insert_certificate(build_close(2, &last));
    assert_eq!(node.handle(Event::Final(Height(1))), [build_commit(&last)]);
    assert_eq!(node.handle(Event::Final(Height(2))), []);
    assert_eq!(Node::restart(node.log).tree.get_final_height(), Height(1));
}

#[test]
fn lost_log_gets_no_floor_while_the_next_view_extends_a_last_or_closing_block() {
    for (kinds, expected_is_lost) in
        [(vec![BlockKind::Regular], false), (vec![LAST], true), (vec![LAST, BlockKind::Closing], true)]
    {
        let mut node = Node::restart(DurableState { is_lost: true, ..DurableState::default() });
        node.recover(RecoveryEvent::VotersAnswered { peer_count: 3 });
        let mut parent = build_genesis();
        for (kind, view) in kinds.into_iter().zip(3..) {
            parent = build_block(&parent, view, kind, &[]);
            node.insert_prepared(&parent);
        }
        node.recover(RecoveryEvent::TreeChanged);
        assert_eq!(node.log.is_lost, expected_is_lost);
    }
}

#[test]
fn confirmed_entry_votes_at_once_and_clears_the_marks_of_the_log() {
    let mut node = Node::restart(DurableState { is_lost: true, is_copy: true, ..DurableState::default() });
    let block = build_child(&build_genesis(), 1, &[]);
    assert_eq!(node.receive_proposal(&block), []);
    let actions;
    (node.voter, actions) = Voter::enter_epoch(3, &node.log, &node.tree);
    assert_eq!(actions, [Action::Persist(vec![Record::Floor(View::ZERO)])]);
    assert!(!node.voter.get_recovery().is_log_confirmed());
    node.handle(Event::Synced);
    assert!(node.voter.get_recovery().is_log_confirmed() && node.voter.get_recovery().can_resume());
    assert_eq!(node.receive_proposal(&block), [build_prepare(&block)]);
}
