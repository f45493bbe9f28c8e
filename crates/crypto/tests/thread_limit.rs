//! A process at its limit of threads. The test runner then runs each test on the main thread.

use std::{
    ffi::{c_int, c_void},
    thread,
};

use tiercert_crypto::{deal, find_invalid_keys, measure_share_cost};

/// Replaces the C library's function, because `RLIMIT_NPROC` does not bind root.
#[unsafe(no_mangle)]
extern "C" fn pthread_create(_: *mut c_void, _: *const c_void, _: *const c_void, _: *mut c_void) -> c_int {
    rustix::io::Errno::AGAIN.raw_os_error()
}

#[test]
fn dealing_key_checks_and_calibration_need_no_thread() {
    assert!(thread::Builder::new().spawn(|| {}).is_err());
    let mut dealing = deal(40, 1);
    let expected_keys = Vec::from_iter(dealing.share_secrets.iter().map(|secret| secret.get_public_keys()));
    assert_eq!((dealing.share_keys.len(), &dealing.share_keys), (40, &expected_keys));
    dealing.share_keys[39][0] = Default::default();
    assert_eq!(find_invalid_keys(&Vec::from_iter(dealing.share_keys.iter().map(Vec::as_slice))), Some(39));
    assert!(measure_share_cost(1).is_normal());
}
