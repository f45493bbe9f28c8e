//! Lets the computations of the `ceremony` thread use only cores that nothing else needs.
//!
//! Validators that share a machine all compute at once, and occupy every core. An event loop that wakes then waits for
//! the end of a time slice at each hop, whatever the nice values are. Only `SCHED_IDLE` yields at once. That policy
//! starves on a saturated machine, so a thread uses it only if the process may end it: with `CAP_SYS_NICE`, or with an
//! `RLIMIT_NICE` that allows the thread's nice value.

use std::{
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// A thread starves if it gets less than `MIN_CPU_TIME` in `WINDOW`. Beside one busy thread, the policy grants 0.3%.
const WINDOW: Duration = Duration::from_secs(1);
const MIN_CPU_TIME: Duration = Duration::from_millis(20);
/// After starvation, the thread keeps its normal policy for this long.
const SUSPENSION: Duration = Duration::from_secs(60);

struct Thread {
    id: libc::pid_t,
    cpu_clock: libc::clockid_t,
    normal_policy: libc::c_int,
}

#[derive(Default)]
struct State {
    /// During a computation: the start of the present window, and the thread's CPU time then.
    window_start: Option<(Instant, Duration)>,
    suspended_until: Option<Instant>,
}

#[derive(Default)]
pub struct IdlePriority {
    thread: OnceLock<Thread>,
    state: Mutex<State>,
}

/// A `thread_id` of 0 means the calling thread.
fn set_policy(thread_id: libc::pid_t, policy: libc::c_int) -> bool {
    // SAFETY: the pointer is valid during the call.
    unsafe { libc::sched_setscheduler(thread_id, policy, &libc::sched_param { sched_priority: 0 }) == 0 }
}

impl Thread {
    fn start_window(&self, now: Instant) -> (Instant, Duration) {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is valid during the call.
        unsafe { libc::clock_gettime(self.cpu_clock, &mut time) };
        (now, Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

impl IdlePriority {
    /// Makes the calling thread the one that calls [`Self::run_computation`].
    pub fn register_thread(&self) {
        let mut cpu_clock = 0;
        // SAFETY: the handle is that of the calling thread, and the pointer is valid during the call.
        let (id, normal_policy, error) = unsafe {
            (
                libc::gettid(),
                libc::sched_getscheduler(0),
                libc::pthread_getcpuclockid(libc::pthread_self(), &mut cpu_clock),
            )
        };
        // The change may be irreversible, so it is tried on a thread that only waits.
        let (sender, receiver) = std::sync::mpsc::channel();
        let (exit_sender, exit_receiver) = std::sync::mpsc::channel::<()>();
        let probe = thread::Builder::new().spawn(move || {
            // SAFETY: `gettid` has no precondition.
            let _ = sender.send(unsafe { libc::gettid() });
            let _ = exit_receiver.recv();
        });
        let is_reversible = probe.is_ok()
            && receiver
                .recv()
                .is_ok_and(|id| set_policy(id, libc::SCHED_IDLE) && set_policy(id, normal_policy));
        drop(exit_sender);
        if error == 0 && is_reversible {
            self.thread.get_or_init(|| Thread { id, cpu_clock, normal_policy });
        }
    }

    /// `compute` must hold no lock that the event loop takes.
    pub fn run_computation<T>(&self, compute: impl FnOnce() -> T) -> T {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let thread = self.thread.get().filter(|_| state.suspended_until.is_none_or(|until| until <= now));
        state.window_start = thread.map(|thread| thread.start_window(now));
        drop(state);
        let Some(thread) = thread else { return compute() };
        set_policy(thread.id, libc::SCHED_IDLE);
        let result = compute();
        set_policy(thread.id, thread.normal_policy);
        self.state.lock().window_start = None;
        result
    }

    /// Another thread calls it regularly.
    pub fn end_starvation(&self, now: Instant) {
        let mut state = self.state.lock();
        if let Some((thread, (start, start_cpu_time))) = self.thread.get().zip(state.window_start)
            && now >= start + WINDOW
        {
            let (_, cpu_time) = *state.window_start.insert(thread.start_window(now));
            if (cpu_time - start_cpu_time).div_duration_f64(MIN_CPU_TIME)
                < (now - start).div_duration_f64(WINDOW)
            {
                drop(state);
                self.suspend_policy(now);
            }
        }
    }

    /// Restores the normal policy, for a caller that waits for the thread.
    pub fn suspend_policy(&self, now: Instant) {
        self.state.lock().suspended_until = Some(now + SUSPENSION);
        if let Some(thread) = self.thread.get() {
            set_policy(thread.id, thread.normal_policy);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_idle() -> bool {
        // SAFETY: `sched_getscheduler` has no precondition.
        unsafe { libc::sched_getscheduler(0) == libc::SCHED_IDLE }
    }

    #[test]
    fn computation_is_idle_only_if_starvation_can_end_that() {
        let priority = IdlePriority::default();
        priority.register_thread();
        priority.run_computation(|| {
            priority.end_starvation(Instant::now() - WINDOW);
            assert_eq!(is_idle(), priority.thread.get().is_some());
        });
        assert!(!is_idle());
        priority.run_computation(|| {
            priority.end_starvation(Instant::now() + WINDOW);
            assert!(!is_idle());
        });
        assert!(!priority.run_computation(is_idle));
    }
}
