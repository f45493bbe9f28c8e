//! What a proposer writes into its block about the next roles, and the evidence that voters demand for it.

use tiercert_consensus::{BlockId, is_recent_evidence};
use tiercert_types::{Certificate, Header};

use super::{activity::Activity, context::Context};
use crate::{
    chain::Chain,
    schedule::{MAX_EVIDENCE_COUNT, Metadata, Parent},
};

/// Returns the metadata of a child of `parent` with `header`, and the votes of the validators that it adds.
pub fn build_metadata(
    (parent, header): (&Parent, &Header),
    activity: &Activity,
    chain: &Chain,
    context: &Context,
) -> (Metadata, Vec<Certificate>) {
    let (config, view, tree) = (&context.config, header.get_view(), chain.get_tree());
    let skip_signers = tree.get_skip_proof(view - 1).map(|proof| &proof.aggregate.signers);
    let proof = tree.get_skip_proof(view - 1).or(tree.get_prepare_proof(view - 1));
    // Silent aggregators deliver no activity, so the parent's report would keep them in their roles.
    let mut report = activity.find_prompt(skip_signers.unwrap_or(&parent.metadata.report), chain, context);
    let (mut evidence, mut proven) = (Vec::new(), parent.metadata.get_active());
    // A proposal does not pass the commit gate, so it carries no commit votes that could complete a first certificate.
    let is_final = |votes: &Certificate| {
        BlockId::from_statement(&votes.statement).is_none_or(|id| id.height <= tree.get_final_height())
    };
    for _ in 1..MAX_EVIDENCE_COUNT {
        let count_additions = |votes: &Certificate| {
            votes
                .aggregate
                .signers
                .iter()
                .filter(|&signer| report.contains(signer) && !proven.contains(signer))
                .count()
        };
        let recent =
            activity.iter_votes().filter(|votes| is_recent_evidence(votes, header) && is_final(votes));
        let best =
            recent.max_by_key(|votes| count_additions(votes)).filter(|votes| count_additions(votes) > 0);
        let Some(votes) = best else { break };
        proven.union_with(&votes.aggregate.signers);
        evidence.push(votes.clone());
    }
    report.intersect_with(&proven);
    if report.count() < config.threshold {
        report.union_with(proof.map_or(&parent.metadata.report, |proof| &proof.aggregate.signers));
    }
    if !report.is_subset(&proven) {
        evidence.extend(proof.map(|proof| Certificate::clone(proof)));
    }
    (config.schedule.build_metadata(&parent.metadata, header, report), evidence)
}
