//! A cluster continues from the logs that earlier releases wrote.

use tiercert_sim::{Config, SECOND, Simulation};
use tiercert_types::{
    Bitmap, Block, Certificate, FinalBlock, Hash, Header, Level, Record, Statement, View, Vote, VoteKind,
};

use crate::support::*;

const ALL: [usize; 4] = [0, 1, 2, 3];

/// Returns the block of view `height`, with the signatures of validators 0 to 2. The metadata of the first release
/// ends before `redraws`.
fn build_block(
    simulation: &Simulation,
    parent_hash: Hash,
    height: u64,
    is_first_release: bool,
) -> FinalBlock {
    let (all, debt) = (Bitmap::full(4), 0u32);
    let mut metadata = borsh::to_vec(&(height, debt, &all, &all, &all)).unwrap();
    if !is_first_release {
        metadata.extend([0; 16]);
    }
    let header = Header { height, view: height, slot: height, parent_hash, ..Header::default() };
    let block = Block::seal(header, metadata.into(), []);
    simulation.certify_block(block, Bitmap::from_indices(4, 0..3u32)).unwrap()
}

/// Returns a stopped cluster in which validator `i` stores `stored_counts[i]` of the four returned blocks.
fn create_cluster(stored_counts: [usize; 4], is_first_release: bool) -> (Simulation, Vec<FinalBlock>) {
    let mut simulation = Simulation::new(Config::new(4));
    ALL.into_iter().for_each(|process| simulation.crash(process));
    simulation.run_for(10 * SECOND).unwrap();
    let mut blocks = vec![build_block(&simulation, simulation.get_genesis().chain_id, 1, is_first_release)];
    for height in 2..=4 {
        blocks.push(build_block(&simulation, blocks.last().unwrap().block.hash, height, is_first_release));
    }
    for (process, stored_count) in stored_counts.into_iter().enumerate() {
        for stored in &blocks[..stored_count] {
            simulation.write_record(process, Record::Final(stored.clone()));
        }
    }
    (simulation, blocks)
}

/// Validator 3 signed none of the blocks, and fetches them.
#[test]
fn chain_with_unversioned_metadata_continues() -> TestResult {
    [true, false].into_iter().try_for_each(|is_first_release| {
        let (mut simulation, blocks) = create_cluster([4, 4, 4, 0], is_first_release);
        require_child(&mut simulation, &blocks[3].block)
    })
}

/// Block 4 is in the logs with its prepare proof, so it is the only valid parent.
#[test]
fn prepared_block_with_unversioned_metadata_becomes_final() -> TestResult {
    [true, false].into_iter().try_for_each(|is_first_release| {
        let (mut simulation, blocks) = create_cluster([3; 4], is_first_release);
        let (view, block) = (View(4), &blocks[3].block);
        let statement = Statement::Prepare { view, block_hash: block.hash };
        let aggregate = simulation.assemble_aggregate(&statement, Bitmap::from_indices(4, 0..3u32)).unwrap();
        let proof = Certificate { statement, aggregate };
        for process in 0..3 {
            simulation.write_record(process, Record::Block(block.clone()));
            simulation
                .write_record(process, Record::Vote(Vote { view, kind: VoteKind::Prepare(block.hash) }));
            simulation.write_record(process, Record::Proof(proof.clone()));
        }
        require_child(&mut simulation, block)
    })
}

fn require_child(simulation: &mut Simulation, parent: &Block) -> TestResult {
    restart_processes(simulation, &ALL);
    simulation.wait_for_new_block(&ALL, Level::Saved, 5 * SECOND)?;
    let child = &simulation.get_chain()[4];
    assert!(child.header.parent_hash == parent.hash && child.metadata[0] == 5);
    wait_until_ready(simulation, &ALL, 5 * SECOND).map(drop)
}

/// Validator 0 has signed the certificate of block 4, and its log has no commit vote for it. The first release did not
/// log the votes of rule 5. Validator 3 is down, so the chain continues only if that log is trusted.
#[test]
fn unlogged_commit_vote_shows_an_old_log_unless_the_first_release_wrote_it() -> TestResult {
    for is_first_release in [true, false] {
        let (mut simulation, blocks) = create_cluster([3, 4, 4, 0], is_first_release);
        let block = &blocks[3].block;
        simulation.write_record(0, Record::Block(block.clone()));
        for kind in [VoteKind::Prepare(block.hash), VoteKind::Skip] {
            simulation.write_record(0, Record::Vote(Vote { view: View(4), kind }));
        }
        restart_processes(&mut simulation, &[0, 1, 2]);
        simulation.run_for(20 * SECOND)?;
        assert_eq!(simulation.get_chain().len() > 4, is_first_release, "{}", simulation.describe_processes());
    }
    Ok(())
}
