//! The scheduling priority of the calling thread.
//!
//! When many validators share a host, a few of them hold roles on which all others wait. Without a higher
//! priority they queue behind those others at every hop. See `journal/overload.md`.

/// How many nice levels a thread rises while it serves other validators.
const BOOST: i32 = 10;

pub struct Priority {
    base_nice: i32,
    is_raised: bool,
}

impl Priority {
    pub fn new() -> Self {
        // SAFETY: the call takes no pointer. On Linux it concerns the calling thread only.
        Self { base_nice: unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }, is_raised: false }
    }

    /// Raising has no effect without `CAP_SYS_NICE` or a sufficient `RLIMIT_NICE`.
    pub fn set_raised(&mut self, is_raised: bool) {
        if std::mem::replace(&mut self.is_raised, is_raised) != is_raised {
            // SAFETY: as above.
            unsafe {
                libc::setpriority(libc::PRIO_PROCESS, 0, self.base_nice - if is_raised { BOOST } else { 0 })
            };
        }
    }
}
