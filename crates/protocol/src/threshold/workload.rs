//! Counts how many shares of one certificate this process checks or merges, for `max_share_fraction`.
//!
//! Each coordinator builds a certificate from its own contributors, so merges for different attempts and
//! coordinators are not added up. The check of the validator's own share is not counted.

use tiercert_types::{Bitmap, ValidatorIndex};

use crate::job::Task;

pub struct Workload {
    checked: Bitmap,
}

impl Workload {
    pub fn new(validator_count: usize) -> Self {
        Self { checked: Bitmap::new(validator_count) }
    }

    /// Returns the number of shares that validator `index` has handled for the certificate that `task` serves.
    pub fn record_task(&mut self, index: ValidatorIndex, task: &Task) -> usize {
        let owners = task.get_owners();
        if let Task::Merge { contributors, .. } = task {
            let only_checked = self
                .checked
                .iter_validators()
                .filter(|owner| contributors.contains(*owner) && !owners.contains(owner));
            return owners.len() + only_checked.count();
        }
        let is_counted =
            |owner: &ValidatorIndex| *owner != index || matches!(task, Task::CombineSerially { .. });
        owners.into_iter().filter(is_counted).for_each(|owner| self.checked.insert(owner));
        self.checked.count()
    }
}
