//! The restart rule.

use tiercert_consensus::{RecoveryEvent::*, *};
use tiercert_types::*;

use crate::fixture::*;

fn build_lost_log() -> DurableState {
    DurableState { is_lost: true, ..DurableState::default() }
}

#[test]
fn first_path_takes_t_answers_and_votes_above_p_plus_3() {
    for log in [DurableState::default(), build_lost_log()] {
        let mut node = Node::restart(log);
        node.insert_certificate(build_skip(1));
        assert_eq!(node.recover(VotersAnswered { peer_count: 2 }), Phase::Querying);
        assert_eq!(node.recover(VotersAnswered { peer_count: 3 }), Phase::BelowFloor(View(4)));
        for view in 2..=4 {
            assert_eq!(node.recover(TreeChanged), Phase::BelowFloor(View(4)));
            assert_eq!(node.handle(Event::Timeout(View(view))), []);
            node.insert_certificate(build_skip(view));
        }
        assert_eq!(node.recover(TreeChanged), Phase::Recovered);
        assert_eq!((node.log.floor, node.log.is_lost, node.log.proofs.len()), (View(4), false, 4));
        node.insert_prepared(&build_child(&build_genesis(), 4, &[]));
        assert_eq!(node.handle(Event::Prepared(View(4))), []);
        assert_eq!(node.handle(Event::Timeout(View(5))), [build_skip(5)]);
    }
}

#[test]
fn floor_is_passed_only_with_the_whole_justification_of_a_view() {
    let mut node = Node::restart(build_lost_log());
    node.recover(VotersAnswered { peer_count: 3 });
    (2..=3).for_each(|view| node.insert_certificate(build_skip(view)));
    assert_eq!(node.recover(TreeChanged), Phase::BelowFloor(View(3)));
    node.insert_certificate(build_skip(1));
    assert_eq!(node.recover(TreeChanged), Phase::Recovered);
}

#[test]
fn second_path_takes_t_minus_1_answers_and_a_log() {
    assert_eq!(Node::restart(build_lost_log()).recover(Stalled { peer_count: 3 }), Phase::Querying);
    let mut node = Node::restart(DurableState::default());
    node.insert_prepared(&build_child(&build_genesis(), 1, &[]));
    assert_eq!(node.recover(Stalled { peer_count: 1 }), Phase::Querying);
    node.recover(VotersAnswered { peer_count: 3 });
    assert_eq!(node.recover(Stalled { peer_count: 2 }), Phase::Resumed(View(1)));
    assert_eq!(node.handle(Event::Prepared(View(1))), []);
    assert_eq!(node.handle(Event::Timeout(View(2))), [build_skip(2)]);
}

#[test]
fn second_path_waits_for_the_final_blocks_that_the_log_lacks() {
    let (mut node, block) = (Node::restart(DurableState::default()), build_child(&build_genesis(), 1, &[]));
    node.insert_certificate(build_commit(&block));
    assert_eq!(node.recover(Stalled { peer_count: 2 }), Phase::Querying);
    node.tree.insert_proven_block(&block);
    node.tree.advance_root().unwrap();
    assert_eq!(node.recover(Stalled { peer_count: 2 }), Phase::Resumed(View(1)));
}

#[test]
fn any_unlogged_vote_marks_the_log_as_lost_also_after_the_second_path() {
    let block = build_child(&build_genesis(), 1, &[]);
    let store = Statement::Store { height: Height(1) };
    for statement in [build_prepare(&block), build_skip(1), build_commit(&block), store] {
        for mut node in [Node::restart(DurableState::default()), Node::start_voting()] {
            node.handle(Event::OwnVote(statement));
            assert!(node.log.is_lost, "{statement:?}");
            assert_eq!(node.recover(Stalled { peer_count: 3 }), Phase::Querying);
        }
    }
}

#[test]
fn logged_votes_and_votes_below_the_floor_are_no_evidence() {
    let (mut node, block) = (Node::start_voting(), build_child(&build_genesis(), 1, &[]));
    let mut statements = node.receive_proposal(&block);
    statements.extend(node.handle(Event::Timeout(View(1))));
    node.insert_certificate(build_commit(&block));
    statements.extend(node.handle(Event::Final(Height(1))));
    assert_eq!(statements.len(), 3);
    for log in [node.log, DurableState { floor: View(1), ..DurableState::default() }] {
        let mut node = Node::restart(log);
        statements.iter().for_each(|&statement| _ = node.handle(Event::OwnVote(statement)));
        node.advance_root(&block);
        node.handle(Event::RootChanged);
        assert!(!node.log.is_lost);
    }
}

#[test]
fn catching_up_erases_no_evidence() {
    let block = build_child(&build_genesis(), 1, &[]);
    for statement in [build_prepare(&block), build_commit(&block), Statement::Store { height: Height(1) }] {
        let mut node = Node::restart(DurableState::default());
        node.advance_root(&block);
        assert_eq!(node.handle(Event::Stored(Height(1))), []);
        node.handle(Event::OwnVote(statement));
        assert!(node.log.is_lost, "{statement:?}");
    }
}

#[test]
fn repeated_vote_hides_no_evidence_until_it_is_synced() {
    let block = build_child(&build_genesis(), 1, &[]);
    for statement in [build_commit(&block), Statement::Store { height: Height(1) }] {
        for is_synced in [false, true] {
            let mut node = Node::start_voting();
            let event = if statement == build_commit(&block) {
                node.insert_prepared(&block);
                node.insert_certificate(statement);
                Event::Final(Height(1))
            } else {
                node.advance_root(&block);
                Event::Stored(Height(1))
            };
            node.voter.handle(event, &mut node.tree);
            if is_synced {
                assert_eq!(node.handle(Event::Synced), [statement]);
            }
            node.handle(Event::OwnVote(statement));
            assert_eq!(node.log.is_lost, !is_synced, "{statement:?}");
        }
    }
}

/// The recorded floor is view 4, and the blocks have views 2, 5 and 6. So only votes at height 1 may be missing.
#[test]
fn votes_above_a_recorded_floor_are_evidence_at_any_point_of_catching_up() {
    let first = build_child(&build_genesis(), 2, &[]);
    let second = build_child(&first, 5, &[]);
    let blocks = [&first, &second, &build_child(&second, 6, &[])];
    for (block, arrival_index) in
        blocks.into_iter().flat_map(|block| (0..=3).map(move |index| (block, index)))
    {
        let (view, height) = (block.header.view, block.header.get_height());
        for statement in
            [build_prepare(block), build_skip(view), build_commit(block), Statement::Store { height }]
        {
            let mut node = Node::restart(DurableState { floor: View(4), ..DurableState::default() });
            let catch_up = |node: &mut Node, blocks: &[&std::sync::Arc<Block>]| {
                for block in blocks {
                    node.advance_root(block);
                    node.handle(Event::RootChanged);
                }
            };
            catch_up(&mut node, &blocks[..arrival_index]);
            node.handle(Event::OwnVote(statement));
            catch_up(&mut node, &blocks[arrival_index..]);
            assert_eq!(node.log.is_lost, view > 4, "{statement:?} after {arrival_index} blocks");
        }
    }
}

#[test]
fn vote_is_withheld_if_the_log_is_found_old_during_its_sync() {
    for is_old in [false, true] {
        let mut node = Node::start_voting();
        node.voter.handle(Event::Timeout(View(1)), &mut node.tree);
        if is_old {
            node.voter.handle(Event::OwnVote(build_skip(2)), &mut node.tree);
        }
        assert_eq!(node.handle(Event::Synced), Vec::from_iter((!is_old).then(|| build_skip(1))));
    }
}
