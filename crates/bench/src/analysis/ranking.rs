//! Rankings of latencies in which `None` is a timeout.

use tiercert_report::results::Percentiles;

pub(super) fn compute_p99_without_timeouts(latencies: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    Percentiles::compute(latencies.filter(Option::is_some)).p99
}

/// Returns the largest value, or `None` if one of them is `None` or there is none.
pub(super) fn find_slowest<T: PartialOrd>(values: impl IntoIterator<Item = Option<T>>) -> Option<T> {
    let values: Vec<T> = values.into_iter().collect::<Option<_>>()?;
    values.into_iter().reduce(|left, right| if left < right { right } else { left })
}
