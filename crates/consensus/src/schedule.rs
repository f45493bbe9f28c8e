//! The proposer of a view, as a function of the view and the root. It never depends on a block that is not final.
//!
//! The views rotate through a fixed order. If the validator in turn is not active, further candidates are tried, which
//! depend only on the view. So a change of the active set affects only the views of the validators that it concerns.
//!
//! Faulty proposers could keep the turn among themselves by omitting the correct candidates from their reports. That
//! passes over two candidates a view on average, and f offline validators only half a one. So the chain counts the
//! passes, less one for each block, and at a limit the validator in turn proposes whether it is active or not.

use tiercert_types::{Bitmap, Hash, Header, MAX_SUBMISSION_EXPIRY_MS, ValidatorIndex, View};

use crate::metadata::Metadata;

/// Reports apply to this many views after the root. Later views follow the plain rotation.
pub const REPORT_VIEW_COUNT: u64 = 3;
/// With f validators offline, less than one view in 10,000 reaches this limit, and gets an offline proposer.
const MAX_PASS_COUNT: u64 = 16;

/// Shuffles the members of each of `regions`, and spreads them evenly over the order. So the failure of a region
/// causes no long run of silent proposers.
pub fn compute_proposer_order<'a>(
    chain_id: &Hash,
    regions: impl Iterator<Item = &'a Vec<ValidatorIndex>>,
) -> Vec<ValidatorIndex> {
    let mut positions = Vec::new();
    for mut members in regions.cloned() {
        members.sort_by_cached_key(|index| Hash::compute(&[&chain_id.0, &index.0.to_be_bytes()]));
        let step = u64::MAX / members.len().max(1) as u64;
        positions.extend(members.into_iter().zip(0..).map(|(member, rank)| (rank * step + step / 2, member)));
    }
    positions.sort_by_key(|(position, _)| *position);
    positions.into_iter().map(|(_, member)| member).collect()
}

#[derive(Clone, Debug)]
pub struct Schedule {
    order: Vec<ValidatorIndex>,
    threshold: usize,
    max_pass_count: u8,
}

impl Schedule {
    /// `order` is a permutation of all validators. `view_ms` is the usual duration of a view: with long views the limit
    /// on passes is lower, so that faulty proposers lose the turn well within the longest expiry.
    pub fn new(order: Vec<ValidatorIndex>, threshold: usize, view_ms: u64) -> Self {
        let max_pass_count = (MAX_SUBMISSION_EXPIRY_MS / (8 * view_ms)).min(MAX_PASS_COUNT) as u8;
        Self { order, threshold, max_pass_count }
    }

    pub fn get_validator_count(&self) -> usize {
        self.order.len()
    }

    pub fn decode_metadata(&self, bytes: &[u8]) -> Option<Metadata> {
        Metadata::decode(bytes, self.order.len(), self.threshold)
    }

    fn get_at(&self, position: u64) -> ValidatorIndex {
        self.order[(position % self.order.len() as u64) as usize]
    }

    /// Iterates over all validators: the one in turn, and then the order from a pseudorandom position on.
    pub fn iter_candidates(&self, view: View) -> impl Iterator<Item = ValidatorIndex> {
        let first = self.get_at(view.0);
        let substitutes = std::iter::once(view).flat_map(move |view| {
            let [byte_0, byte_1, byte_2, byte_3, ..] = Hash::compute(&[&view.0.to_be_bytes()]).0;
            let start = u64::from(u32::from_be_bytes([byte_0, byte_1, byte_2, byte_3]));
            (start..).take(self.order.len()).map(|position| self.get_at(position))
        });
        std::iter::once(first).chain(substitutes.filter(move |&candidate| candidate != first))
    }

    /// The proposer of `view` for a validator whose root has `root_view` and the metadata `root`.
    pub fn get_proposer(&self, view: View, root_view: View, root: &Metadata) -> ValidatorIndex {
        self.predict_proposer(view, view, root_view, root)
    }

    /// The proposer that `view` will have if finality and the active set continue as they are in `current_view`.
    pub fn predict_proposer(
        &self,
        view: View,
        current_view: View,
        root_view: View,
        root: &Metadata,
    ) -> ValidatorIndex {
        if view.min(current_view).distance_from(root_view) > REPORT_VIEW_COUNT {
            return self.get_at(view.0);
        }
        // The block of the previous view becomes final at about the time of the proposal, so its parent decides.
        let (reports, pass_count) = match view.distance_from(root_view) {
            0 | 1 => ([&root.parent_report, &root.grandparent_report], root.parent_pass_count),
            _ => ([&root.report, &root.parent_report], root.pass_count),
        };
        let allowed_count = self.max_pass_count.saturating_sub(pass_count.saturating_sub(1));
        self.iter_candidates(view)
            .take(usize::from(allowed_count) + 1)
            .find(|&candidate| reports.iter().any(|report| report.contains(candidate)))
            .unwrap_or(self.get_at(view.0))
    }

    /// Returns the only valid metadata with `report`, for the block with `header` whose parent has `parent`.
    pub fn build_metadata(&self, parent: &Metadata, header: &Header, report: Bitmap) -> Metadata {
        let candidates = self.iter_candidates(header.get_view()).take(u8::MAX.into());
        let rank = candidates.take_while(|&candidate| candidate != header.get_proposer()).count();
        Metadata {
            report,
            parent_report: parent.report.clone(),
            grandparent_report: parent.parent_report.clone(),
            pass_count: parent.pass_count.saturating_sub(1).saturating_add(rank as u8),
            parent_pass_count: parent.pass_count,
            nonce_root: Default::default(),
        }
    }
}
