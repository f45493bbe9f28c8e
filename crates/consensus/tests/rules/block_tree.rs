//! What the tree accepts, finalizes and drops.

use std::sync::Arc;

use tiercert_types::*;

use crate::fixture::*;

fn build_chain(length: u64) -> Vec<Arc<Block>> {
    let extend = |parent: &Arc<Block>| Some(build_child(parent, parent.header.view + 1, &[]));
    std::iter::successors(Some(build_genesis()), extend).skip(1).take(length as usize).collect()
}

#[test]
fn only_proven_blocks_and_their_ancestors_are_accepted() {
    let (mut node, chain) = (Node::start_voting(), build_chain(3));
    assert!(chain.iter().all(|block| !node.tree.insert_proven_block(block)));
    node.insert_certificate(build_prepare(&chain[1]));
    let accepted: Vec<_> = chain.iter().rev().map(|block| node.tree.insert_proven_block(block)).collect();
    assert_eq!(accepted, [false, true, true]);
}

#[test]
fn root_advances_in_order_and_only_with_each_certificate() {
    let (mut node, chain) = (Node::start_voting(), build_chain(100));
    node.insert_certificate(build_commit(&chain[99]));
    assert!(chain.iter().rev().all(|block| node.tree.insert_proven_block(block)));
    assert_eq!((node.tree.iter_final().count(), node.tree.get_highest_view()), (100, View(100)));
    for block in &chain[..99] {
        assert!(node.tree.advance_root().is_none());
        node.insert_certificate(build_commit(block));
        assert_eq!(node.tree.advance_root().unwrap().0, *block);
    }
}

#[test]
fn saved_history_is_discarded() {
    let (mut node, chain) = (Node::start_voting(), build_chain(200));
    chain.iter().for_each(|block| node.insert_prepared(block));
    node.tree.discard_history(Height(198));
    assert_eq!((node.tree.iter_branch(chain[199].hash).count(), node.tree.iter_proofs().count()), (3, 65));
}

#[test]
#[should_panic(expected = "both final at height 1")]
fn conflicting_certificates_stop_the_validator() {
    let (mut node, chain) = (Node::start_voting(), build_chain(2));
    node.insert_certificate(build_commit(&build_child(&build_genesis(), 2, &[])));
    node.insert_certificate(build_commit(&chain[1]));
    node.tree.insert_proven_block(&chain[1]);
}
