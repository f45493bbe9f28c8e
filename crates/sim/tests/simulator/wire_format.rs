//! The encoding of peer messages changes only with the peer protocol version.

use std::{collections::BTreeSet, io::ErrorKind, sync::Arc};

use tiercert_crypto::{CheckedShare, Share};
use tiercert_network::PROTOCOL_VERSION;
use tiercert_protocol::{
    Acknowledgement, AnswerGroup, BatchHeader, BatchId, BatchStripes, BlockId, BlockParts, Condition,
    EvidenceRequest, Fact, FullProof, Hop, LaneEntry, LaneMessage, MergeRequest, Message, NoncePath,
    Progress, Proposal, QueryReason, RecoveryResponse, RequestKind, Route, RoutedMessage, Scope, Segment,
    ShareRoute, SignedBatchHeader, SignedEvidence, SignedExecution, StripeLayout, SurveyOptions, SurveyStep,
    Transit,
};
use tiercert_types::{
    Aggregate, Bitmap, Block, ByteArray, Certificate, Commitments, Execution, ExecutionVote, FullCertificate,
    Hash, Header, Height, Statement, Transaction, ValidatorIndex, View,
};

/// The digest of the samples under each version. Never edit the entry of a released version.
const DIGESTS: [(u32, &str); 2] = [
    (4, "088b825dfde36d3df0e7c2f49949ef7a387ec681106f4cac032844a45da86a53"),
    (5, "21e665f5e455133c6d54ca2537760ffb0578403382cda74787e53a083c668a9b"),
];

fn build_survey_steps(path: &NoncePath, aggregate: &Aggregate) -> Vec<SurveyStep> {
    let (id, options, path) = (1, SurveyOptions { rotation: 2, timeout_us: 3, term: Some(8) }, path.clone());
    let states = [Condition::Running, Condition::Stalled, Condition::Recovering]
        .map(|condition| Fact::State { highest_view: View(4), condition });
    let facts = states.into_iter().chain([
        Fact::Clock { wall_us: 5 },
        Fact::Voter,
        Fact::PartiallyConnectedVoter,
        Fact::VoterWithoutApplication,
        Fact::Recent { view: View(7) },
        Fact::Unreached { max_count: 10 },
    ]);
    let groups = Vec::from_iter(facts.map(|fact| AnswerGroup { fact, aggregate: aggregate.clone() }));
    let mut steps = vec![
        SurveyStep::Nonce { id, nonce: path.nonce },
        SurveyStep::Challenge { id, path: path.clone(), min_view: View(6) },
        SurveyStep::Answers { id, groups: groups.clone() },
        SurveyStep::Result { path, groups },
    ];
    steps.extend(
        [RequestKind::Forward, RequestKind::Tree, RequestKind::Flat]
            .map(|kind| SurveyStep::Request { kind, options }),
    );
    steps.extend([Scope::Validator, Scope::Shard, Scope::Region].map(|scope| SurveyStep::Call {
        id,
        scope,
        options,
    }));
    steps
}

/// Fields of one type have different values, so that their order matters.
fn build_lane_messages(transaction: &Transaction) -> [LaneMessage; 9] {
    let id = BatchId { source: ValidatorIndex(1), sequence: 2 };
    let header = BatchHeader {
        id,
        view: View(3),
        first_open: 4,
        is_limited: true,
        layout: StripeLayout::new(b"batch", 1, &["batch".into()]),
        transits: vec![[6, 7]],
        absent: Some(Bitmap::full(5)),
    };
    let (batch, stripes) =
        (Arc::new(SignedBatchHeader { header, signature: ByteArray([8; _]) }), [0].into_iter().collect());
    let entries = vec![LaneEntry { transaction: transaction.clone(), gas: 11 }];
    let (segment, validator) = (Segment { stream_id: 12, offset: 13, entries }, ValidatorIndex(14));
    [
        LaneMessage::Transactions { segment: segment.clone(), needs_receipt: true },
        LaneMessage::ReceiptRequest { stream_id: 15 },
        LaneMessage::Receipt { stream_id: 16, taken_count: 17, is_limited: true },
        LaneMessage::Offer {
            segment,
            view: View(18),
            base: Some(BlockId { height: Height(20), block_hash: ByteArray([21; _]) }),
            destination: Some(validator),
        },
        LaneMessage::Equivocation([batch.clone(), batch.clone()]),
        LaneMessage::Stripes(BatchStripes {
            batch,
            stripes: vec![(0, "batch".into())],
            announced: stripes,
            is_repair: true,
        }),
        LaneMessage::StripeRequest { id, stripes, is_query: true },
        LaneMessage::Acknowledgements(vec![Acknowledgement { validator, id, repair_wait_us: 9 }]),
        LaneMessage::Tip { quorum_tip: 10, limited_tip: 19 },
    ]
}

fn build_samples() -> Vec<Message> {
    let (view, height, proposer, attempt) = (View(1), Height(2), ValidatorIndex(3), 4);
    let (block_hash, nonce, signature) = (ByteArray([5; _]), ByteArray([6; _]), ByteArray([7; _]));
    let (block_id, signers, part) = (BlockId { height, block_hash }, Bitmap::full(9), Bitmap::full(3));
    let aggregate = Aggregate { signers: signers.clone(), signature };
    let statement = block_id.to_statement();
    let statements = [
        Statement::Prepare { view, block_hash },
        Statement::Skip { view },
        statement,
        Statement::Store { height },
        Statement::Close { view, height, block_hash },
    ];
    let certificates =
        Vec::from(statements.map(|statement| Certificate { statement, aggregate: aggregate.clone() }));
    let certificate = certificates[0].clone();
    let transaction = Transaction { payload: "payload".into(), expires_at_ms: 8 };
    let header = Header {
        epoch: 9,
        height: 10,
        view: 11,
        slot: 12,
        proposer: 13,
        parent_hash: nonce,
        ..Header::default()
    };
    let block = Block::seal(header, Commitments::default().encode_metadata(&"metadata"), [&transaction]);
    let full = FullCertificate { contributors: part.clone(), signature };
    let proof = FullProof { preliminary: aggregate.clone(), full, block_id };
    let proposal = Proposal {
        transits: vec![Transit { via: 14, destination: 15 }],
        absent: Some(part.clone()),
        execution_certificates: vec![aggregate.clone()],
        evidence: vec![certificate.clone()],
        ..Proposal::for_whole_block(&block, certificates.clone())
    };
    let path = NoncePath { nonce, siblings: vec![block_hash] };
    let mut samples = vec![
        Message::Final { block: BlockParts::from(&block), proof: proof.clone() },
        Message::Block(BlockParts::from(&block)),
        Message::ProposalSignature(proposal.get_signature()),
        Message::from_stripe(Arc::new(proposal), 18, block.body.to_bytes()),
        Message::FinalRequest { from_height: height, block_count: 19 },
        Message::BlockRequest { block_hash, ancestor_count: 20 },
        Message::StripeRequest { view, proposer, stripes: Default::default(), is_query: true },
        Message::Vote { statement, signature, attempt, is_direct: false, nonce: Some(nonce) },
        Message::ResendRequest { statement, is_share: true },
        Message::Votes(certificate.clone()),
        Message::Certificate(certificate.clone()),
        Message::Activity(certificate.clone()),
        Message::Probe { sent_at_us: 21 },
        Message::ProbeReply { sent_at_us: 21, delays_us: vec![22], unreached_peers: vec![proposer] },
        Message::Share { block_id, share: Share(vec![signature]), attempt, is_direct: true },
        Message::HeldShares { block_id, owners: part.clone() },
        Message::MergeRequest {
            preliminary: certificate.clone(),
            request: MergeRequest { attempt, contributors: signers, part, recheck: true },
        },
        Message::PartialSum { block_id, attempt, sum: Some(signature) },
        Message::Full(proof),
        Message::Progress(Progress {
            view,
            has_proposal: true,
            missing_proof: Some(View(23)),
            preliminary_height: Height(24),
            full_height: Height(25),
            saved_height: Height(26),
        }),
        Message::RecoveryRequest { nonce: 27 },
        Message::RecoveryResponse(RecoveryResponse {
            nonce: 27,
            certificates,
            evidence: vec![certificate.clone()],
        }),
        Message::EvidenceRequest(EvidenceRequest {
            requester: proposer,
            witness: ValidatorIndex(34),
            nonce: 27,
        }),
        Message::SignedEvidence(SignedEvidence {
            requester: proposer,
            witness: ValidatorIndex(34),
            response: RecoveryResponse {
                nonce: 27,
                certificates: Vec::new(),
                evidence: vec![certificate.clone()],
            },
            signature: ByteArray([35; _]),
        }),
        Message::RouteQuery { nonce },
        Message::Routes {
            nonce,
            is_voting: true,
            routes: vec![Route { destination: proposer, nonce: block_hash, path: Bitmap::full(5) }],
        },
        Message::Routed(RoutedMessage {
            origin: proposer,
            destination: ValidatorIndex(36),
            nonce,
            sequence: 37,
            is_bulk: true,
            payload: "payload".into(),
            signature: ByteArray([38; _]),
            hop_count: 39,
        }),
        Message::ClockRequest { nonce },
        Message::ClockResponse { nonce, wall_us: 28 },
        Message::FinalAcknowledgement { from_height: height },
        Message::HeightQuery { height, reason: QueryReason::Repair },
        Message::HeightQuery { height, reason: QueryReason::CatchUp { parent: Some(proposer) } },
        Message::StoredHeights { first: height, last: Height(29) },
        Message::Chunks { batch: tiercert_dkg::ChunkBatch { height, chunks: Vec::new() }, hop: Hop::Shard },
        Message::Shutdown,
        Message::DrainAnnouncement,
        Message::DrainObjection,
        Message::Endorsement { block_hash },
        Message::MissingSurveys,
        Message::StripePause { is_paused: true },
        Message::ProposalConfirmation { header: block.header.clone(), proof: Some(aggregate.clone()) },
        Message::BlockEcho { block_hash: block.hash, is_query: true },
        Message::NoncePath(path.clone()),
    ];
    for route in [ShareRoute::Regular, ShareRoute::Relayed] {
        let shares = vec![(proposer, CheckedShare(vec![ByteArray([31; _])]))];
        samples.push(Message::CheckedShares { block_id, shares, route });
    }
    for hop in [Hop::Direct, Hop::Shard, Hop::Region] {
        samples.push(Message::Nonce { nonce, hop });
        let execution = Execution {
            app_height: 35,
            height,
            transaction_count: 36,
            results_root: block_hash,
            app_hash: vec![37].into(),
        };
        let signed = SignedExecution {
            vote: ExecutionVote { previous_hash: nonce, execution },
            aggregate: aggregate.clone(),
        };
        samples.push(Message::ExecutionVotes { votes: vec![signed], hop });
    }
    samples.extend(build_lane_messages(&transaction).map(Message::Lane));
    let steps = build_survey_steps(&path, &aggregate).into_iter();
    samples.extend(steps.map(|step| Message::Survey { step, certificates: vec![certificate.clone()] }));
    samples
}

#[test]
fn encoding_of_every_message_is_that_of_the_protocol_version() {
    let encodings = Vec::from_iter(build_samples().iter().map(Message::encode));
    let tags = BTreeSet::from_iter(encodings.iter().map(|bytes| bytes[0]));
    for tag in (0..=u8::MAX).filter(|tag| !tags.contains(tag)) {
        let error = Message::decode(&[tag]).unwrap_err();
        let is_unknown = error.kind() == ErrorKind::InvalidData && error.to_string().contains("variant tag");
        assert!(is_unknown, "the message with tag {tag} has no sample");
    }
    let digest = Hash::compute(&[&encodings.concat()]).to_string();
    assert!(
        DIGESTS.contains(&(PROTOCOL_VERSION, &digest)),
        "the samples have the digest {digest}: raise PROTOCOL_VERSION, and add that to DIGESTS"
    );
}
