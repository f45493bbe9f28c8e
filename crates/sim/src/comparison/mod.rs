//! Measures the data path under a fixed list of loads and faults, so that two commits or designs can be compared.
//!
//! All times are simulated, so a commit and a seed determine every figure.

mod cases;
mod figures;
mod run;

use std::sync::atomic::{AtomicUsize, Ordering};

use self::{cases::list_cases, figures::Figures, run::run_case};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Run only the cases whose name contains one of these.
    pub filters: Vec<String>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// One row for each case, in Markdown.
pub struct Table {
    pub text: String,
    pub has_violation: bool,
}

/// Returns `None` if `options.filters` match no case.
pub fn measure_cases(options: &Options, thread_count: usize) -> Option<Table> {
    let mut cases = list_cases();
    cases.retain(|case| {
        options.filters.is_empty() || options.filters.iter().any(|filter| case.name.contains(filter))
    });
    let next_index = AtomicUsize::new(0);
    let run_remaining = || {
        let indices = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(indices.map_while(|index| Some((index, run_case(cases.get(index)?, options)))))
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_remaining)));
        threads.into_iter().flat_map(|thread| thread.join().expect("a case panicked")).collect()
    });
    results.sort_by_key(|(index, _)| *index);
    let mut text = Figures::format_heading();
    for (index, result) in &results {
        let cells = result.as_ref().map_or_else(ToString::to_string, ToString::to_string);
        text += &format!("| {} | {cells} |\n", cases[*index].name);
    }
    let has_violation = results.iter().any(|(_, result)| result.is_err());
    (!results.is_empty()).then_some(Table { text, has_violation })
}
