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

/// Casts a skip vote, and finds the log old before the sync of that vote ends.
fn find_log_old_during_sync() -> Node {
    let mut node = Node::start_voting();
    for event in [Event::Timeout(View(1)), Event::OwnVote(build_skip(2))] {
        node.start_sync(event);
    }
    node
}

#[test]
fn withheld_vote_is_not_sent_after_a_restart_before_or_after_the_floor() {
    let mut log = find_log_old_during_sync().log;
    assert_eq!((log.votes.len(), Node::list_repeated_votes(&log)), (1, vec![]));
    log.apply(&Record::Floor(View(3)));
    assert_eq!(Node::list_repeated_votes(&log), []);
    assert_eq!(Node::list_repeated_votes(&DurableState { floor: View::ZERO, ..log }), [build_skip(1)]);
}

#[test]
fn vote_is_withheld_if_the_floor_is_passed_during_its_sync() {
    let mut node = find_log_old_during_sync();
    node.start_sync(Event::Recovery(VotersAnswered { peer_count: 3 }));
    (1..=3).for_each(|view| node.insert_certificate(build_skip(view)));
    node.start_sync(Event::Recovery(TreeChanged));
    assert_eq!(node.voter.get_recovery().get_phase(), Phase::RecordingFloor);
    assert_eq!(node.handle(Event::Synced), []);
}

#[test]
fn commit_vote_of_a_lost_log_at_the_root_is_sent_only_for_the_final_block() {
    let [voted, other] = [1, 2].map(|view| build_child(&build_genesis(), view, &[]));
    for final_block in [&voted, &other] {
        let mut node = Node::start_voting();
        node.insert_prepared(&voted);
        node.start_sync(Event::Prepared(View(1)));
        node.start_sync(Event::OwnVote(build_skip(1)));
        node.advance_root(final_block);
        let expected = Vec::from_iter((final_block == &voted).then(|| build_commit(&voted)));
        assert_eq!(node.handle(Event::Synced), expected);
    }
}

#[test]
fn copy_takes_only_the_first_path_and_repeats_no_vote_that_can_conflict() {
    let mut original = Node::start_voting();
    original.handle(Event::Timeout(View(1)));
    let copy = DurableState { is_copy: true, ..original.log };
    assert_eq!(Node::list_repeated_votes(&copy), []);
    let mut node = Node::restart(copy);
    assert_eq!(node.recover(Stalled { peer_count: 3 }), Phase::Querying);
    node.recover(VotersAnswered { peer_count: 3 });
    assert_eq!(node.recover(Stalled { peer_count: 3 }), Phase::BelowFloor(View(3)));
    (1..=3).for_each(|view| node.insert_certificate(build_skip(view)));
    assert_eq!(node.recover(TreeChanged), Phase::Recovered);
    assert!(node.voter.get_recovery().is_log_confirmed() && !node.log.is_copy);
}

#[test]
fn copy_that_lacks_a_vote_is_lost() {
    let mut node = Node::restart(DurableState { is_copy: true, ..DurableState::default() });
    node.handle(Event::OwnVote(build_skip(1)));
    assert!(node.log.is_lost);
}

#[test]
fn resumed_log_is_confirmed_once_a_root_at_p_plus_3_is_durable() {
    let (mut node, mut block) = (Node::start_voting(), build_genesis());
    for view in 1..=3 {
        assert_eq!((node.recover(TreeChanged), node.log.floor), (Phase::Resumed(View::ZERO), View::ZERO));
        block = build_child(&block, view, &[]);
        node.advance_root(&block);
    }
    node.start_sync(Event::Recovery(TreeChanged));
    let recovery = node.voter.get_recovery();
    assert!(!recovery.is_log_confirmed() && recovery.allows_vote(View(4)));
    node.handle(Event::Synced);
    assert!(node.voter.get_recovery().is_log_confirmed());

    let restarted = Node::restart(node.log);
    assert_eq!((restarted.log.floor, restarted.tree.get_highest_view()), (View(3), View(3)));
    assert!(!restarted.voter.get_recovery().is_log_confirmed());
}
