//! Proposes two blocks in one view, and casts every vote for every proposal.

use std::{collections::VecDeque, sync::Arc};

use tiercert_crypto::Scheme;
use tiercert_protocol::{BlockId, ChainIdentity, Message, Proposal};
use tiercert_types::{Block, EpochInfo, Hash, Header, Statement, Transaction, ValidatorIndex};

const RECENT_BLOCK_COUNT: usize = 16;

type Outgoing = (Vec<ValidatorIndex>, Message);

pub struct Equivocator {
    chain: ChainIdentity,
    info: Arc<EpochInfo>,
    index: ValidatorIndex,
    scheme: Arc<dyn Scheme>,
    /// The recipients of the validator's latest vote and share.
    combiners: Vec<ValidatorIndex>,
    checkers: Vec<ValidatorIndex>,
    voted_hashes: VecDeque<Hash>,
    /// The view of the latest own proposal.
    proposed_view: u64,
}

impl Equivocator {
    pub fn new(
        chain: ChainIdentity,
        info: Arc<EpochInfo>,
        index: ValidatorIndex,
        scheme: Arc<dyn Scheme>,
    ) -> Self {
        let (combiners, checkers, voted_hashes) = Default::default();
        Self { chain, info, index, scheme, combiners, checkers, voted_hashes, proposed_view: 0 }
    }

    /// Returns a prepare, a skip and a commit vote for the block with `header`, unless that was done before.
    pub fn cast_all_votes(&mut self, header: &Header) -> Vec<Outgoing> {
        let (view, block_hash) = (header.get_view(), header.compute_hash());
        if self.voted_hashes.contains(&block_hash) {
            return Vec::new();
        }
        self.voted_hashes.push_front(block_hash);
        self.voted_hashes.truncate(RECENT_BLOCK_COUNT);
        let block_id = BlockId { height: header.get_height(), block_hash };
        let statements =
            [Statement::Prepare { view, block_hash }, Statement::Skip { view }, block_id.to_statement()];
        let votes = statements.map(|statement| {
            let signature = self.scheme.sign_vote(&statement);
            (
                self.combiners.clone(),
                Message::Vote { statement, signature, attempt: 0, is_direct: false, nonce: None },
            )
        });
        let share = self.scheme.sign_share(&block_id.to_statement());
        let share = (self.checkers.clone(), Message::Share { block_id, share, attempt: 0, is_direct: false });
        votes.into_iter().chain([share]).collect()
    }

    /// Returns a block that differs from `original` in its body, as a single stripe.
    fn build_variant(&self, original: &Proposal) -> (Header, Message) {
        let expires_at_ms = self.chain.slots.get_time_ms(original.header.slot);
        let marker = Transaction { payload: original.header.compute_hash().0.to_vec().into(), expires_at_ms };
        let block = Block::seal(original.header.clone(), original.metadata.clone(), [&marker]);
        let mut proposal = Proposal {
            evidence: original.evidence.clone(),
            execution_certificates: original.execution_certificates.clone(),
            ..Proposal::for_whole_block(&block, original.proofs.clone())
        };
        proposal.signature = self.scheme.sign_digest(&proposal.compute_digest(&self.chain.chain_id));
        (block.header, Message::from_stripe(Arc::new(proposal), 0, block.body.to_bytes()))
    }

    /// Returns a third of the other validators, of other regions if possible.
    fn list_variant_recipients(&self) -> Vec<ValidatorIndex> {
        let validators = &self.info.members;
        let mut peers =
            Vec::from_iter(ValidatorIndex::iter_all(validators.len()).filter(|&peer| peer != self.index));
        peers.sort_by_key(|&peer| {
            (validators[peer].region == validators[self.index].region, &validators[peer].region)
        });
        peers.truncate(validators.len() / 3);
        peers
    }

    /// Returns what is sent instead of `message`. A third of the validators get a variant of an own proposal first.
    pub fn rewrite_message(&mut self, recipients: Vec<ValidatorIndex>, message: Message) -> Vec<Outgoing> {
        match &message {
            Message::Vote { is_direct: false, .. } if recipients != [self.index] => {
                self.combiners.clone_from(&recipients)
            }
            Message::Share { is_direct: false, .. } => self.checkers.clone_from(&recipients),
            Message::Stripes { proposal, .. }
                if proposal.header.get_proposer() == self.index
                    && proposal.header.view > self.proposed_view =>
            {
                self.proposed_view = proposal.header.view;
                let (header, variant) = self.build_variant(proposal);
                let votes = [self.cast_all_votes(&proposal.header), self.cast_all_votes(&header)].concat();
                return [vec![(self.list_variant_recipients(), variant), (recipients, message)], votes]
                    .concat();
            }
            _ => {}
        }
        vec![(recipients, message)]
    }
}
