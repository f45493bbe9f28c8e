//! Finds the certified results that this node should have and lacks, and serves its own to other nodes.

use std::{collections::BTreeSet, mem, ops::RangeInclusive};

use parking_lot::Mutex;
use tiercert_application::{Application, CertifiedResults, ResultsError};
use tiercert_types::{
    UnverifiedResult,
    replication::{MAX_RESULTS_HEIGHT_COUNT, ResultsPage},
};

/// A page ends with the block that reaches this size.
const PAGE_BYTES: usize = 1 << 20;

/// Returns the last height that is executed and certified. The executor does not write the results up to it again.
pub(super) fn get_last_result_height(application: &Application) -> u64 {
    let summary = application.get_summary();
    summary.app_height.min(summary.certified_app_height)
}

/// The heights whose read has failed. Only a read reveals a damaged or uncertified record. The methods block.
#[derive(Default)]
pub(super) struct LostResults(Mutex<BTreeSet<u64>>);

impl LostResults {
    pub fn read_results(
        &self,
        application: &Application,
        app_height: u64,
    ) -> Result<CertifiedResults, ResultsError> {
        let is_executed = app_height <= get_last_result_height(application);
        application.read_results(app_height).inspect_err(|error| {
            let mut heights = self.0.lock();
            let is_lost = is_executed && matches!(error, ResultsError::Missing | ResultsError::Io(_));
            if is_lost && heights.len() < MAX_RESULTS_HEIGHT_COUNT {
                heights.insert(app_height);
            }
        })
    }

    pub fn take_heights(&self) -> BTreeSet<u64> {
        mem::take(&mut self.0.lock())
    }
}

/// Returns the first of `app_heights` that the results log does not list, as many as fit one request. It blocks.
pub(super) fn find_unlisted_heights(
    application: &Application,
    app_heights: RangeInclusive<u64>,
) -> BTreeSet<u64> {
    let is_unlisted = |&app_height: &u64| !matches!(application.has_results(app_height), Ok(true));
    app_heights.filter(is_unlisted).take(MAX_RESULTS_HEIGHT_COUNT).collect()
}

/// Returns the encoded [`ResultsPage`] with those of `app_heights` that this node has. It blocks.
///
/// A missing height is not reported as lost, or two nodes that lack it would keep requesting it from each other.
pub(crate) fn encode_results_page(application: &Application, app_heights: &[u64]) -> Vec<u8> {
    let (mut page, mut byte_count) = (ResultsPage::new(), 0);
    for &app_height in app_heights {
        if byte_count >= PAGE_BYTES {
            break;
        }
        if let Ok(CertifiedResults { mut results, .. }) = application.read_results(app_height) {
            results.iter_mut().for_each(|result| result.unverified = UnverifiedResult::default());
            byte_count += borsh::object_length(&results).expect("results have an encoding");
            page.push((app_height, results));
        }
    }
    borsh::to_vec(&page).expect("encoding into a vector cannot fail")
}
