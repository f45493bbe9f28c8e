//! Whole changes with real cryptography. A dealer's rank equals its index in these tests.

mod approvals;
mod attestations;
mod changes;
mod dealers;
mod masks;
mod mutants;
mod restarts;
mod system_data;
mod validation;

use tiercert_crypto::{BlsScheme, CheckMethod, Claim, Scheme};
use tiercert_dkg::{
    Chunk, ChunkKind, FaultKind, Step,
    testing::{Cluster, Defect},
};
use tiercert_types::{Bitmap, Hash, Height, Statement, ValidatorIndex};

const STATEMENT: Statement =
    Statement::Commit { height: Height(9), block_hash: tiercert_types::ByteArray([9; 32]) };
/// In [`start_resharing`], the index of the first evaluation of B, which belongs to node 2.
const FIRST_NEW_INDEX: usize = 14;

/// Returns a cluster in [`Step::Deal`] of a change from nodes 0 to 6 to nodes 2 to 11, at share width 2.
fn start_resharing(min_attestations: Option<usize>) -> Cluster {
    let mut cluster = Cluster::new(7, 2, 12);
    let mut change = cluster.create_change(2..12);
    change.min_attestations = min_attestations;
    cluster.start_change(&change);
    cluster.run_until(Step::Deal);
    cluster
}

/// Finalizes a dealing of validator i with each defect i, before any correct one.
fn publish_faulty_dealings(cluster: &mut Cluster, defects: &[Defect]) {
    for (dealer, &defect) in defects.iter().enumerate() {
        cluster.append_chunks(&cluster.get_forger(dealer).create_dealing(Some(defect)));
    }
}

fn collect_node_chunks(cluster: &mut Cluster, node_index: usize) -> Vec<Chunk> {
    let node = &mut cluster.nodes[node_index];
    node.participant.collect_chunks(&cluster.ceremony, &node.eligibility).unwrap()
}

fn list_kinds(chunks: &[Chunk]) -> Vec<ChunkKind> {
    chunks.iter().map(|chunk| chunk.get_id().kind).collect()
}

fn find_node(cluster: &Cluster, address: &str) -> usize {
    cluster.nodes.iter().position(|node| node.entry.address == address).unwrap()
}

fn list_faults(cluster: &Cluster) -> Vec<(usize, FaultKind)> {
    let faults = cluster.get_change_status().faults.into_iter();
    faults.map(|fault| (find_node(cluster, &fault.validator.address), fault.kind)).collect()
}

fn list_awaited_nodes(cluster: &Cluster) -> Vec<usize> {
    cluster.get_change_status().waiting_for.iter().map(|party| find_node(cluster, &party.address)).collect()
}

#[track_caller]
fn assert_stalls_in(cluster: &mut Cluster, step: Step) {
    cluster.run_until(step);
    cluster.run_blocks(50);
    assert_eq!(cluster.get_change_status().step, step);
    assert!(cluster.ceremony.get_next_epoch().is_none());
}

fn create_scheme(cluster: &Cluster, index: ValidatorIndex) -> BlsScheme {
    let (chain_id, info): (Hash, _) =
        (cluster.genesis.chain_id, cluster.ceremony.get_current_epoch().clone());
    let node = cluster.nodes.iter().find(|node| node.entry.vote_key == info.members[index].vote_key).unwrap();
    let share = node.share.clone().unwrap_or_else(|| panic!("validator {index} has no share"));
    BlsScheme::new(chain_id, info, index, node.vote_secret.clone(), share, &node.transport_secret).unwrap()
}

/// Enters the next epoch, and checks that its first t and its last t members each make a full certificate.
#[track_caller]
fn assert_next_epoch_certifies(cluster: &mut Cluster) {
    cluster.enter_next_epoch();
    let info = cluster.ceremony.get_current_epoch();
    let indices = Vec::from_iter(ValidatorIndex::iter_all(info.members.len()));
    let schemes = Vec::from_iter(indices.iter().map(|&index| create_scheme(cluster, index)));
    for signers in [&indices[..info.get_threshold()], &indices[info.get_fault_bound()..]] {
        let shares =
            Vec::from_iter(signers.iter().map(|&index| (index, schemes[index].sign_share(&STATEMENT))));
        let checked_shares = schemes[0].check_shares(&STATEMENT, &shares, CheckMethod::Batch);
        let inputs =
            Vec::from_iter(signers.iter().copied().zip(checked_shares.into_iter().map(Option::unwrap)));
        let contributors = Bitmap::from_indices(indices.len(), signers.iter().copied());
        let signature = schemes[0].merge_shares(&contributors, &inputs).unwrap();
        assert!(schemes[0].verify(&[Claim::Group(&STATEMENT, &signature)]));
    }
}
