//! The system data of blocks, and the file of a change.
//!
//! The first byte selects a block of a recorded change, and the rest replaces its system data. Validator 0 then
//! signs the same chunks, so that they reach the checks behind the signature.

use tiercert_dkg::{
    ApprovedChange, Change, ChangeSummary, Checkpoint, Step, Submission, decode_system_data,
    testing::{Cluster, Defect},
};
use tiercert_types::{Epoch, Header, Height};

use super::Target;

/// Selects the JSON form of an approved change.
const JSON_SELECTOR: u8 = u8::MAX;

pub struct CeremonyTarget {
    blocks: Vec<(Header, bytes::Bytes)>,
    change: Change,
}

fn create_cluster() -> Cluster {
    Cluster::new(4, 1, 5)
}

impl CeremonyTarget {
    pub fn new() -> Self {
        let mut cluster = create_cluster();
        let change = cluster.create_change(1..5);
        cluster.start_change(&change);
        cluster.run_until(Step::Deal);
        cluster.append_chunks(
            &cluster.get_forger(0).create_dealing(Some(Defect::OversizedPlaintext { index: 1 })),
        );
        cluster.run_until(Step::Ready);
        Self { blocks: cluster.blocks, change }
    }
}

fn check_json(cluster: &Cluster, text: &[u8]) -> bool {
    let Ok(approved) = serde_json::from_slice::<ApprovedChange>(text) else { return false };
    let current = cluster.ceremony.get_current_epoch();
    if approved.change.validate(&cluster.genesis, current).is_ok() {
        assert!(!ChangeSummary::new(&approved.change, current).to_string().contains('\u{1b}'));
    }
    Submission::new(&approved, &cluster.ceremony).is_ok()
}

impl Target for CeremonyTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let Cluster { genesis, ceremony, nodes, .. } = create_cluster();
        let approved = ApprovedChange::sign(
            self.change.clone(),
            &genesis,
            ceremony.get_current_epoch(),
            &nodes[0].vote_secret,
        );
        let json_seed = [vec![JSON_SELECTOR], serde_json::to_vec(&approved.unwrap()).unwrap()].concat();
        let block_seeds = (0..)
            .zip(&self.blocks)
            .filter(|(_, (_, system_data))| !system_data.is_empty())
            .map(|(index, (_, system_data))| [&[index], &system_data[..]].concat());
        block_seeds.chain([json_seed]).collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let Some((&selector, content)) = input.split_first() else { return false };
        let mut cluster = create_cluster();
        if selector == JSON_SELECTOR {
            return check_json(&cluster, content);
        }
        cluster.blocks = self.blocks[..usize::from(selector) % self.blocks.len()].to_vec();
        cluster.ceremony = cluster.replay_from(Checkpoint::new(Epoch::ZERO, Height(1)));
        let previous_status = cluster.ceremony.get_status();
        let previous_filter = cluster.ceremony.get_filter().clone();
        cluster.append_block(cluster.create_header(), content.to_vec().into());
        if previous_status.change.as_ref().is_some_and(|change| change.step != Step::Content) {
            let chunks = decode_system_data(content).map(|chunk| cluster.get_forger(0).adopt_chunk(&chunk));
            cluster.append_chunks(&Vec::from_iter(chunks));
        }
        let is_accepted = decode_system_data(content).any(|chunk| {
            previous_filter.is_needed(&chunk) && !cluster.ceremony.get_filter().is_needed(&chunk)
        });

        // The correct validators still complete the change, and none of them is blamed.
        cluster.nodes[0].is_online = false;
        cluster.submissions =
            (0..3).map(|node| cluster.get_forger(node).approve_unchecked(&self.change)).collect();
        cluster.run_blocks(1);
        cluster.run_until(Step::Ready);
        assert!(cluster.get_change_status().faults.iter().all(|fault| fault.validator.new_index.is_none()));
        for node in &mut cluster.nodes[1..] {
            node.participant.derive_share(&cluster.ceremony).unwrap();
        }
        is_accepted
    }
}
