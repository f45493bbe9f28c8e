//! The scheduling priority of the calling thread.
//!
//! When many validators share a host, a few of them hold roles on which all others wait. Without a higher
//! priority they queue behind those others at every hop. See `journal/overload.md`.

use tiercert_types::{Genesis, ValidatorIndex};

/// How many nice levels a thread rises while it serves other validators.
const BOOST: i32 = 10;

/// On a host with more validators per core, the CPU is saturated, and a boost only starves the others.
const MAX_VALIDATORS_PER_CORE: usize = 16;

#[derive(Clone)]
pub struct Priority {
    base_nice: i32,
    boost: i32,
    is_raised: bool,
}

impl Priority {
    pub fn new(genesis: &Genesis, index: ValidatorIndex) -> Self {
        let host = genesis.validators[index].get_host();
        let validator_count =
            genesis.validators.iter().filter(|validator| validator.get_host() == host).count();
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let boost = if validator_count > MAX_VALIDATORS_PER_CORE * core_count { 0 } else { BOOST };
        // SAFETY: the call takes no pointer. On Linux it concerns the calling thread only.
        Self { base_nice: unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }, boost, is_raised: false }
    }

    /// Raising has no effect without `CAP_SYS_NICE` or a sufficient `RLIMIT_NICE`.
    pub fn set_raised(&mut self, is_raised: bool) {
        if std::mem::replace(&mut self.is_raised, is_raised) != is_raised {
            // SAFETY: as above.
            unsafe {
                libc::setpriority(
                    libc::PRIO_PROCESS,
                    0,
                    self.base_nice - if is_raised { self.boost } else { 0 },
                )
            };
        }
    }
}
