//! The server at the limit of threads. It has its own binary, because that limit applies to the whole process.

#[allow(dead_code, reason = "the tests of `server` use the rest")]
#[path = "server/client.rs"]
mod client;
#[allow(dead_code, reason = "the tests of `server` use the rest")]
#[path = "server/validator.rs"]
mod validator;

use rustix::process::{Resource, Rlimit, Uid, getrlimit, getuid, setrlimit};
use validator::Validator;

const NOBODY_USER_ID: u32 = 65_534;

#[tokio::test]
async fn a_read_for_which_no_thread_can_start_is_refused_until_one_can() {
    if getuid().is_root() {
        // Root is exempt from the limit. The server's threads inherit this user.
        rustix::thread::set_thread_uid(Uid::from_raw(NOBODY_USER_ID)).unwrap();
    }
    let mut validator = Validator::start();
    validator.save_empty_blocks(3);
    let limit = getrlimit(Resource::Nproc);
    setrlimit(Resource::Nproc, Rlimit { current: Some(0), ..limit }).unwrap();
    assert!(
        validator
            .get("/v1/blocks/1")
            .await
            .assert_error(429, "overloaded")
            .contains("cannot start the thread")
    );
    setrlimit(Resource::Nproc, limit).unwrap();
    assert_eq!(validator.get("/v1/blocks/1").await.status, 200);
}
