//! Rules 1 to 5, block validity and durability.

use tiercert_consensus::*;
use tiercert_types::*;

use crate::fixture::*;

#[test]
fn rule_1_proposal_extends_the_last_prepared_block_once_a_view() {
    let (mut node, first) = (Node::start_voting(), build_child(&build_genesis(), 1, &[]));
    node.insert_prepared(&first);
    node.insert_certificate(build_skip(3));
    assert_eq!(node.voter.handle(Event::ProposerTurn, &mut node.tree), []);
    node.insert_certificate(build_skip(2));
    let actions = node.voter.handle(Event::ProposerTurn, &mut node.tree);
    assert!(
        matches!(&actions[..], [Action::Propose(permit)] if permit.view == View(4) && permit.parent == first)
    );
    assert_eq!(node.voter.handle(Event::ProposerTurn, &mut node.tree), []);
}

#[test]
fn rule_1_requires_a_prepared_parent_and_every_skip_proof() {
    let (mut node, genesis) = (Node::start_voting(), build_genesis());
    let first = build_child(&genesis, 1, &[]);
    let block = build_child(&first, 3, &[]);
    assert_eq!(node.validate(&block), Err(Missing::Proof(View(2)).into()));
    node.insert_certificate(build_skip(2));
    assert_eq!(node.validate(&block), Err(Missing::Proof(View(1)).into()));
    node.insert_certificate(build_prepare(&first));
    assert_eq!(node.validate(&block), Err(Missing::Block(first.hash).into()));
    node.tree.insert_proven_block(&first);
    assert!(node.validate(&block).is_ok());
    assert_eq!(node.validate(&build_child(&genesis, 3, &[])), Err(Missing::Proof(View(1)).into()));
}

#[test]
fn unproven_parent_is_never_reported_as_a_missing_block() {
    let mut node = Node::start_voting();
    let block = build_child(&build_child(&build_genesis(), 1, &[]), 2, &[]);
    node.insert_certificate(build_skip(1));
    assert_eq!(node.validate(&block), Err(Violation::Parent.into()));
}

#[test]
fn rule_2_casts_one_prepare_vote_a_view_also_across_a_restart() {
    let (mut node, genesis) = (Node::start_voting(), build_genesis());
    let [first, second] = [1, 2].map(|payload| build_child(&genesis, 1, &[build_transaction(payload)]));
    assert_eq!(node.receive_proposal(&first), [build_prepare(&first)]);
    assert_eq!(node.receive_proposal(&second), []);
    let mut node = Node::restart(node.log);
    assert_eq!(node.recover(RecoveryEvent::Stalled { peer_count: 2 }), Phase::Resumed(View(0)));
    assert_eq!(node.receive_proposal(&second), []);
}

#[test]
fn rule_2_applies_only_in_the_current_view() {
    let mut node = Node::start_voting();
    node.insert_certificate(build_skip(1));
    assert_eq!(node.receive_proposal(&build_child(&build_genesis(), 1, &[])), []);
}

#[test]
fn valid_header_follows_its_parent_and_its_slot_has_come() {
    let (node, header) = (Node::start_voting(), build_header(&build_genesis(), 1));
    let validate = |header| node.validate(&seal_child(&build_genesis(), header, Bitmap::full(4), &[])).err();
    assert_eq!(validate(Header { slot: CURRENT_SLOT, ..header.clone() }), None);
    assert_eq!(validate(Header { slot: CURRENT_SLOT + 1, ..header.clone() }), Some(ProposalError::Early));
    assert_eq!(validate(Header { slot: 0, ..header.clone() }), Some(Violation::Position.into()));
    assert_eq!(validate(Header { height: 2, ..header.clone() }), Some(Violation::Position.into()));
    assert_eq!(validate(Header { epoch: 1, ..header.clone() }), Some(Violation::Position.into()));
    assert_eq!(validate(Header { view: 0, ..header }), Some(Violation::Parent.into()));
}

#[test]
fn valid_transactions_are_within_their_expiry_and_never_repeat() {
    let (mut node, genesis) = (Node::start_voting(), build_genesis());
    let [included, pending, new] = [1, 2, 3].map(build_transaction);
    node.included.insert_block(&build_child(&genesis, 1, std::slice::from_ref(&included)), SLOTS.origin_ms);
    let parent = build_child(&genesis, 1, std::slice::from_ref(&pending));
    node.insert_prepared(&parent);
    let is_valid =
        |transactions: &[Transaction]| node.validate(&build_child(&parent, 2, transactions)).is_ok();
    let expire_at = |expires_at_ms| Transaction { expires_at_ms, ..new.clone() };
    let (first_ms, last_ms) = (SLOTS.get_time_ms(2), SLOTS.get_time_ms(2) + MAX_BLOCK_EXPIRY_MS);
    assert!(is_valid(&[expire_at(first_ms), expire_at(last_ms)]));
    assert!(!is_valid(&[expire_at(first_ms - 1)]) && !is_valid(&[expire_at(last_ms + 1)]));
    assert!(!is_valid(&[included]) && !is_valid(&[pending]) && !is_valid(&[new.clone(), new]));
}

#[test]
fn rule_3_commits_a_prepared_block_once_it_is_held() {
    let (mut node, block) = (Node::start_voting(), build_child(&build_genesis(), 1, &[]));
    assert_eq!(node.handle(Event::Prepared(View(1))), []);
    node.insert_certificate(build_prepare(&block));
    assert_eq!(node.handle(Event::Prepared(View(1))), []);
    node.tree.insert_proven_block(&block);
    assert_eq!(node.handle(Event::Prepared(View(1))), [build_commit(&block)]);
    assert_eq!(node.handle(Event::Prepared(View(1))), []);
}

#[test]
fn rules_3_and_4_exclude_each_other() {
    let block = build_child(&build_genesis(), 1, &[]);
    let mut skipper = Node::start_voting();
    assert_eq!(skipper.handle(Event::Timeout(View(1))), [build_skip(1)]);
    skipper.insert_prepared(&block);
    assert_eq!(skipper.handle(Event::Prepared(View(1))), []);

    let mut committer = Node::start_voting();
    committer.insert_prepared(&block);
    assert_eq!(committer.handle(Event::Prepared(View(1))), [build_commit(&block)]);
    assert_eq!(committer.handle(Event::Timeout(View(1))), []);
}

#[test]
fn rule_4_applies_only_in_an_entered_view() {
    assert_eq!(Node::start_voting().handle(Event::Timeout(View(2))), []);
}

#[test]
fn rule_5_commits_the_ancestor_of_a_certified_block_despite_a_skip_vote() {
    let (mut node, first) = (Node::start_voting(), build_child(&build_genesis(), 1, &[]));
    let second = build_child(&first, 2, &[]);
    node.handle(Event::Timeout(View(1)));
    node.insert_prepared(&first);
    node.insert_prepared(&second);
    assert_eq!(node.voter.handle(Event::Final(Height(1)), &mut node.tree), []);
    node.insert_certificate(build_commit(&second));
    assert_eq!(node.handle(Event::Final(Height(1))), [build_commit(&first)]);
    assert!(node.log.votes.contains(&Vote { view: View(1), kind: VoteKind::Commit(first.hash) }));
}

#[test]
fn vote_is_permitted_only_after_its_block_and_proofs_are_durable() {
    let (mut node, block) = (Node::start_voting(), build_child(&build_genesis(), 1, &[]));
    node.insert_prepared(&block);
    let records = vec![
        Record::Proof(certify(build_prepare(&block)).into_inner()),
        Record::Block(block.clone()),
        Record::Vote(Vote { view: View(1), kind: VoteKind::Commit(block.hash) }),
    ];
    assert_eq!(node.voter.handle(Event::Prepared(View(1)), &mut node.tree), [Action::Persist(records)]);
    let actions = node.voter.handle(Event::Synced, &mut node.tree);
    assert!(matches!(actions[..], [Action::SignVote(vote), Action::SignShare(share)]
        if vote.get_statement() == build_commit(&block) && share.get_block() == BlockId::new(&block)));
}

#[test]
fn store_vote_needs_a_delivered_block_and_a_sync() {
    let (mut node, block) = (Node::start_voting(), build_child(&build_genesis(), 1, &[]));
    node.insert_prepared(&block);
    node.insert_certificate(build_commit(&block));
    assert_eq!(node.handle(Event::Stored(Height(1))), []);
    node.tree.advance_root().unwrap();
    assert_eq!(node.voter.handle(Event::Stored(Height(1)), &mut node.tree), [Action::Persist(Vec::new())]);
    assert_eq!(node.handle(Event::Synced), [Statement::Store { height: Height(1) }]);
}

#[test]
fn vote_is_logged_with_the_unstored_root_that_opened_its_view() {
    let (mut node, block) = (Node::start_voting(), build_child(&build_genesis(), 1, &[]));
    node.insert_certificate(build_commit(&block));
    node.tree.insert_proven_block(&block);
    node.tree.advance_root().unwrap();
    assert_eq!(node.handle(Event::Timeout(View(2))), [build_skip(2)]);
    assert_eq!(Node::restart(node.log).tree.get_view(), View(2));
}

#[test]
fn block_with_too_many_transactions_gets_no_prepare_vote_but_can_be_final() {
    let build_block = |count: u16| {
        let build = |nonce: u16| tiercert_types::Transaction {
            payload: nonce.to_le_bytes().to_vec().into(),
            ..build_transaction(0)
        };
        build_child(&build_genesis(), 1, &Vec::from_iter((0..count).map(build)))
    };
    let (mut node, oversized) = (Node::start_voting(), build_block(32_001));
    assert!(node.validate(&build_block(32_000)).is_ok());
    assert_eq!(node.validate(&oversized), Err(Violation::Transactions.into()));
    node.advance_root(&oversized);
    assert_eq!(node.tree.get_root(), &oversized);
}
