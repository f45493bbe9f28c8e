//! Derives the last block of a halted epoch from the reports of t validators.
//!
//! If f+1 reporters are correct and have current logs, every commit quorum of the epoch includes one, now and later. So
//! every final block is an ancestor of the highest reported block, or that block. An empty last block on top of it
//! conflicts with none. `journal/forced-handover.md` has the alternatives.

use std::sync::Arc;

use tiercert_consensus::{BlockId, Verified, advance_counters};
use tiercert_types::{
    Block, BlockKind, Certificate, Commitments, Epoch, EpochInfo, ForceData, ForceReport, ForceStatement,
    ForceSummary, Hash, Header, Height, ReportedBranch, ValidatorIndex,
};

use crate::{chain::Chain, config::Config, keys::Verifier, schedule::Metadata};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForceError {
    #[error(
        "this validator does not see t running validators that have prepared no block for {0} s, so it does not report"
    )]
    NotHalted(u64),
    #[error("the last block of epoch {0} is already final, so it needs no further statement or approval")]
    EpochEnded(Epoch),
    #[error("the report of validator {0} is for another chain")]
    OtherChain(ValidatorIndex),
    #[error(
        "the report of validator {validator} is for epoch {actual}, and this validator is in epoch {expected}"
    )]
    OtherEpoch { validator: ValidatorIndex, actual: Epoch, expected: Epoch },
    #[error("the report of validator {0} has an invalid signature, certificate or block")]
    InvalidReport(ValidatorIndex),
    #[error("validator {0} has more than one report: use only its latest")]
    RepeatedReport(ValidatorIndex),
    #[error(
        "validator {0} has other addresses or parameters than this one: make both genesis files equal, restart and report \
         again"
    )]
    OtherSettings(ValidatorIndex),
    #[error("there are {actual} reports, expected at least t = {expected}")]
    TooFewReports { actual: usize, expected: usize },
    #[error(
        "{actual} reports are from current vote logs, expected at least f+1 = {expected}: a certificate can exist that no \
         reporter knows"
    )]
    TooFewCurrentLogs { actual: usize, expected: usize },
    #[error("the reports lack the block that this validator knows to be final at height {0}: add its report")]
    MissingFinalBlock(Height),
    #[error("the last block would have {0} bytes, which exceeds max_block_bytes")]
    OversizedBlock(usize),
    #[error("this validator has not reported in this epoch")]
    NotReported,
    #[error(
        "t validators have endorsed the last block {0}, so some may have voted for it: all must approve that statement"
    )]
    OtherApproval(Hash),
}

/// The result of a valid statement.
pub struct ForcedEnd {
    pub summary: ForceSummary,
    /// `None` if the reported branch has a last block.
    pub new_block: Option<Arc<Block>>,
}

/// What a validator judges a statement by.
pub struct ForceContext<'a> {
    pub config: &'a Config,
    pub info: &'a EpochInfo,
    pub verifier: &'a Verifier,
    pub chain: &'a Chain,
}

/// Returns the hash of the epoch that follows `info` after a forced handover.
pub fn compute_successor_hash(info: &EpochInfo) -> Hash {
    ForceData::new(&[], info).build_next_epoch(info).compute_hash()
}

/// Returns the certified block of the highest view that `chain` holds in this epoch.
pub fn find_highest_branch(chain: &Chain) -> Option<ReportedBranch> {
    let tree = chain.get_tree();
    let build_branch = |certificate: Verified<Certificate>| {
        let (hash, is_final) = match BlockId::from_statement(&certificate.statement) {
            Some(id) => (id.block_hash, true),
            None => (tree.get_prepared_hash(certificate.statement.get_view()?)?, false),
        };
        let block = tree.find_last_block(&hash)?;
        let closing_blocks = tree.iter_branch(hash).take_while(|other| other.hash != block.hash);
        let mut closing_headers = Vec::from_iter(closing_blocks.map(|closing| closing.header.clone()));
        closing_headers.reverse();
        let (header, metadata, certificate) =
            (block.header.clone(), block.metadata.to_vec(), certificate.aggregate.clone());
        Some(ReportedBranch { header, metadata, closing_headers, certificate, is_final })
    };
    let proofs = tree.iter_prepared().rev().filter_map(|(view, _)| tree.get_prepare_proof(view).cloned());
    let highest =
        [proofs.into_iter().find_map(build_branch), chain.iter_preliminary().rev().find_map(build_branch)];
    highest.into_iter().flatten().max_by_key(|branch| branch.get_highest_header().view)
}

impl ForceContext<'_> {
    pub fn evaluate_statement(&self, statement: &ForceStatement) -> Result<ForcedEnd, ForceError> {
        let (config, mut reports) = (self.config, statement.reports.clone());
        let root = self.chain.get_tree().get_root();
        if let Some(epoch) = reports.iter().map(|report| report.epoch).max()
            && (epoch < config.epoch
                || (epoch == config.epoch && root.commitments.kind != BlockKind::Regular))
        {
            return Err(ForceError::EpochEnded(epoch));
        }
        reports.sort_by_key(|report| report.validator);
        if let Some([report, _]) =
            reports.array_windows().find(|[first, second]| first.validator == second.validator)
        {
            return Err(ForceError::RepeatedReport(report.validator));
        }
        let next_epoch_hash = compute_successor_hash(self.info);
        reports.iter().try_for_each(|report| self.check_report(report, next_epoch_hash))?;
        let list_reporters = |is_current: bool| {
            let reports = reports.iter().filter(|report| report.has_current_log == is_current);
            Vec::from_iter(reports.map(|report| report.validator))
        };
        let (current, not_current) = (list_reporters(true), list_reporters(false));
        if reports.len() < config.threshold {
            return Err(ForceError::TooFewReports { actual: reports.len(), expected: config.threshold });
        }
        if current.len() <= config.get_fault_bound() {
            return Err(ForceError::TooFewCurrentLogs {
                actual: current.len(),
                expected: config.get_fault_bound() + 1,
            });
        }
        let branches = reports.iter().filter_map(|report| report.branch.as_ref());
        let (header, metadata) = match branches.max_by_key(|branch| branch.get_highest_header().view) {
            Some(branch) => (&branch.header, &branch.metadata[..]),
            None if self.chain.is_epoch_root(root) => (&root.header, &root.metadata[..]),
            None => return Err(ForceError::MissingFinalBlock(root.header.get_height())),
        };
        // The header of the epoch's root does not match its metadata or its hash.
        let hash = if *header == root.header { root.hash } else { header.compute_hash() };
        let commitments =
            Commitments::split_metadata(metadata).map(|(commitments, _)| commitments).unwrap_or_default();
        let parent = BlockId { height: header.get_height(), block_hash: hash };
        let new_block = (commitments.kind == BlockKind::Regular).then(|| {
            let header = Header {
                epoch: config.epoch.0,
                height: header.height + 1,
                view: header.view + 1,
                slot: header.slot + 1,
                parent_hash: hash,
                ..Header::default()
            };
            let data = ForceData::new(&reports, self.info).encode();
            let commitments = Commitments {
                application: commitments.application.and_then(|counters| advance_counters(&counters, &[])),
                ..Commitments::new(BlockKind::Last { next_epoch_hash }, &data)
            };
            let metadata = Metadata::for_genesis(config.validator_count).encode(&commitments);
            Arc::new(Block::seal_runs(header, metadata, &[], &data))
        });
        if let Some(block) =
            new_block.as_ref().filter(|block| block.body.len() > config.parameters.max_block_bytes)
        {
            return Err(ForceError::OversizedBlock(block.body.len()));
        }
        let last = new_block.as_deref().map_or(parent, BlockId::new);
        self.check_final_blocks(parent, last)?;
        let has_report =
            |index: &ValidatorIndex| reports.binary_search_by_key(index, |report| report.validator).is_ok();
        let summary = ForceSummary {
            epoch: config.epoch,
            height: last.height,
            block_hash: last.block_hash,
            completes_change: new_block.is_none(),
            fault_bound: config.get_fault_bound(),
            threshold: config.threshold,
            current,
            not_current,
            absent: ValidatorIndex::iter_all(config.validator_count)
                .filter(|index| !has_report(index))
                .collect(),
        };
        Ok(ForcedEnd { summary, new_block })
    }

    fn check_report(&self, report: &ForceReport, next_epoch_hash: Hash) -> Result<(), ForceError> {
        let (config, validator) = (self.config, report.validator);
        if report.chain_id != config.chain_id {
            return Err(ForceError::OtherChain(validator));
        }
        if report.epoch != config.epoch {
            return Err(ForceError::OtherEpoch { validator, actual: report.epoch, expected: config.epoch });
        }
        if !self.verifier.verify_report(report)
            || !report.branch.iter().all(|branch| self.is_valid_branch(branch))
        {
            return Err(ForceError::InvalidReport(validator));
        }
        if report.next_epoch_hash != next_epoch_hash {
            return Err(ForceError::OtherSettings(validator));
        }
        Ok(())
    }

    fn is_valid_branch(&self, branch: &ReportedBranch) -> bool {
        let has_valid_kind =
            branch.header.open_metadata(&branch.metadata).is_ok_and(|commitments| match commitments.kind {
                BlockKind::Regular => branch.closing_headers.is_empty(),
                BlockKind::Last { .. } => true,
                BlockKind::Closing => false,
            });
        let parents = std::iter::once(&branch.header).chain(&branch.closing_headers);
        let certificate =
            Certificate { statement: branch.compute_statement(), aggregate: branch.certificate.clone() };
        has_valid_kind
            && branch.header.get_epoch() == self.config.epoch
            && parents
                .zip(&branch.closing_headers)
                .all(|(parent, child)| child.parent_hash == parent.compute_hash())
            && Verified::new(certificate, self.verifier).is_some()
    }

    /// A contradiction shows that fewer than f+1 reporters are correct and have current logs.
    fn check_final_blocks(&self, parent: BlockId, last: BlockId) -> Result<(), ForceError> {
        let tree = self.chain.get_tree();
        let highest = tree.iter_final().next_back().unwrap_or(BlockId::new(tree.get_root()));
        if highest.height < parent.height || highest == parent || highest == last {
            return Ok(());
        }
        Err(ForceError::MissingFinalBlock(highest.height))
    }
}
