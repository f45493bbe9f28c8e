//! A key ceremony on real processes, in which the test acts as two faulty validators of seven.

use std::{io::Read, sync::Arc};

use serde_json::json;
use tiercert_config::{NodeConfig, NodeKeys};
use tiercert_crypto::VoteSecret;
use tiercert_dkg::{
    Ceremony, ChangeStatus, Checkpoint, Chunk, ChunkBatch, FaultKind, Step,
    testing::{Defect, Forger},
};
use tiercert_types::{
    Epoch, Height, State,
    replication::{Frame, FrameDecoder},
};

use crate::support::{TestCluster, assert_retained, send_request, wait_for_status};

const CORRECT: [u32; 5] = [2, 3, 4, 5, 6];
const MAX_BLOCKS_PER_STEP: usize = 600;

/// Evaluates the final blocks of a correct validator, and sends it chunks as a joiner does.
struct Adversary {
    url: String,
    stream: ureq::BodyReader<'static>,
    decoder: FrameDecoder,
    ceremony: Ceremony,
    vote_secrets: [VoteSecret; 2],
}

impl Adversary {
    fn new(cluster: &TestCluster) -> Self {
        let (url, genesis) = (cluster.get_api_url(CORRECT[0]), cluster.get_genesis());
        let request = ureq::get(format!("{url}/v1/replication/stream?from_height=1"));
        let read_secret = |index| {
            let config = NodeConfig::read(&cluster.processes.get_layout().validators[&index].config).unwrap();
            NodeKeys::read(&config).unwrap().unwrap().secrets.unwrap().vote_secret
        };
        Self {
            stream: request.config().proxy(None).build().call().unwrap().into_body().into_reader(),
            decoder: FrameDecoder::default(),
            ceremony: Ceremony::new(
                genesis,
                Arc::new(genesis.into()),
                Checkpoint::new(Epoch::ZERO, Height(1)),
            ),
            vote_secrets: [0, 1].map(read_secret),
            url,
        }
    }

    fn get_forger(&self, party: u32) -> Forger<'_> {
        Forger { ceremony: &self.ceremony, vote_secret: &self.vote_secrets[party as usize], party }
    }

    fn apply_next_block(&mut self) {
        let block = loop {
            match self.decoder.take_frame().unwrap() {
                Some(Frame::Preliminary { block, .. }) => break block,
                Some(Frame::Final(stored)) => break stored.block,
                Some(_) => {}
                None => {
                    let mut buffer = [0; 16 << 10];
                    let length = self.stream.read(&mut buffer).unwrap();
                    assert!(length > 0, "the stream has ended");
                    self.decoder.append(&buffer[..length]);
                }
            }
        };
        self.ceremony.apply_block(&block.header, &block.get_system_data()).unwrap();
    }

    /// The validator judges `chunks` once its ceremony has reached `height`.
    fn send_chunks(&self, chunks: &[Chunk], height: Height) {
        let batch =
            const_hex::encode(borsh::to_vec(&ChunkBatch { height, chunks: chunks.to_vec() }).unwrap());
        let url = format!("{}/v1/replication/chunks", self.url);
        assert_eq!(send_request(&url, Some(&json!({ "batch": batch }))).0, 202);
    }

    /// Sends `chunks` after each block.
    #[track_caller]
    fn wait_until(&mut self, chunks: &[Chunk], condition: impl Fn(&ChangeStatus) -> bool) -> ChangeStatus {
        for _ in 0..MAX_BLOCKS_PER_STEP {
            if let Some(status) = self.ceremony.get_status().change.filter(&condition) {
                return status;
            }
            self.send_chunks(chunks, self.ceremony.get_filter().get_height());
            self.apply_next_block();
        }
        panic!("{:#?}", self.ceremony.get_status());
    }
}

#[test]
fn change_excludes_a_cheating_dealer_and_ignores_a_false_complaint_and_a_wrong_mask() {
    let mut cluster = TestCluster::start(7);
    cluster.processes.kill(&[0, 1]);
    let proof = cluster.save_transaction(CORRECT[0], "before the change");
    let mut adversary = Adversary::new(&cluster);
    let connection = format!("--genesis genesis.json --endpoint {}", adversary.url);
    let options = "--refresh-shares --set min_attestations=6";
    cluster.workspace.run(&format!("epoch propose --out change.json {options} {connection}"));
    for index in &CORRECT[..3] {
        let config = cluster.processes.get_layout().validators[index].config.display();
        cluster.workspace.run(&format!("epoch approve change.json --config {config}"));
    }
    while adversary.ceremony.get_status().proposals.iter().all(|proposal| proposal.approvers.len() < 3) {
        adversary.apply_next_block();
    }
    // The latest approvers are asked first, so the ceremony needs one of their dealings.
    let change = tiercert_config::read_json(&cluster.workspace.get_path("change.json")).unwrap();
    let approvals = [0, 1].map(|party| {
        adversary.get_forger(party).approve_unchecked(&change).collect_chunks(&adversary.ceremony)
    });
    let dealers = adversary.wait_until(&approvals.concat(), |status| status.step == Step::Deal).waiting_for;
    let correct_dealer = dealers[2].old_index.unwrap().0;
    let defect = Defect::WrongPlaintext { index: 7 + CORRECT[4] as usize, offset: 1 };
    let dealing = adversary.get_forger(0).create_dealing(Some(defect));
    adversary.wait_until(&dealing, |status| status.faults.len() == 1);
    let complaint = adversary.get_forger(1).create_complaint(correct_dealer, false);
    adversary.wait_until(&[complaint], |status| {
        (status.faults.len(), status.missing_count, status.missing_proposer_count) == (2, 1, 0)
    });

    // The last attestation ends the complaints. The mask is queued for each height at which that may happen.
    let (forger, first_height) = (adversary.get_forger(1), adversary.ceremony.get_filter().get_height());
    adversary.send_chunks(&[forger.create_attestation(true)], first_height);
    (1..40)
        .for_each(|offset| adversary.send_chunks(&[forger.create_mask(&[[1; 32]])], first_height + offset));
    let faults = adversary.wait_until(&[], |status| status.step == Step::Ready).faults;
    let faults =
        Vec::from_iter(faults.iter().map(|fault| (fault.validator.old_index.unwrap().0, fault.kind)));
    assert_eq!(
        faults,
        [(0, FaultKind::WrongValue), (1, FaultKind::FalseComplaint), (1, FaultKind::WrongMask)]
    );

    // Each full certificate needs the new shares of all five, including the cheated one.
    for url in CORRECT.map(|index| cluster.get_api_url(index)) {
        wait_for_status(&url, |status| (status.epoch, status.state) == (1, State::Ready));
        assert_retained(&url, &proof);
    }
    cluster.workspace.run(&format!("submit --text after --level saved {connection}"));
}
