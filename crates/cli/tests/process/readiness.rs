//! A validator that may be out of date refuses, instead of giving a wrong answer.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use tiercert_devnet::{fetch_status, is_ready};
use tiercert_types::{NotReadyReason, State, development::Faults};

use crate::{
    probes::{create_unique_transaction, fetch_metric, get_time_ms},
    support::{TestCluster, create_transaction, send_request, wait_for, wait_for_status},
};

/// Checks that the validator is not ready, refuses a valid submission, and serves no latest height.
#[track_caller]
fn assert_refusing(api_url: &str) {
    let transaction = create_unique_transaction(8);
    for (path, body) in
        [("v1/transactions", Some(&transaction)), ("v1/finality/latest", None), ("health/ready", None)]
    {
        let (code, body) = send_request(&format!("{api_url}/{path}"), body);
        assert_eq!(code, 503, "{path}: {body}");
    }
}

/// Once the file `slowed` exists, the clocks for which `IS_SLOWED` holds run at `RATE_PERCENT` of their rate.
const SLOW_CLOCK_SOURCE: &str = r#"
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    static long read_clock_ns(clockid_t clock) {
        struct timespec time;
        syscall(SYS_clock_gettime, clock, &time);
        return time.tv_sec * 1000000000 + time.tv_nsec;
    }
    int clock_gettime(clockid_t clock, struct timespec *time) {
        static long start_ns[CLOCK_BOOTTIME + 1];
        long now_ns = read_clock_ns(clock);
        if ((IS_SLOWED) && access("slowed", F_OK) == 0) {
            __sync_bool_compare_and_swap(&start_ns[clock], 0, read_clock_ns(clock));
            now_ns = start_ns[clock] + (read_clock_ns(clock) - start_ns[clock]) * RATE_PERCENT / 100;
        }
        *time = (struct timespec){now_ns / 1000000000, now_ns % 1000000000};
        return 0;
    }
"#;

/// Slows the clocks in `clock_names` on validator 0, stops the others, and checks the bound G of P5.
fn check_readiness_with_slow_clocks(clock_names: &[&str], rate_percent: u32) {
    let mut cluster = TestCluster::start(4);
    let condition =
        Vec::from_iter(clock_names.iter().map(|name| format!("clock == CLOCK_{name}"))).join(" || ");
    let source =
        format!("#define IS_SLOWED {condition}\n#define RATE_PERCENT {rate_percent}\n{SLOW_CLOCK_SOURCE}");
    fs::write(cluster.workspace.get_path("slow.c"), source).unwrap();
    let _process =
        cluster.restart_in_shell(0, "cc -shared -fPIC -o slow.so slow.c && export LD_PRELOAD=./slow.so");
    fs::write(cluster.workspace.get_path("slowed"), "").unwrap();
    cluster.processes.kill(&[1, 2, 3]);
    thread::sleep(Duration::from_secs(3));
    assert_refusing(&cluster.get_api_url(0));
}

/// A time daemon slews these clocks. `rate_percent` is below chrony's 92, which matters only while blocks arrive late.
#[test]
fn a_slewed_clock_does_not_prolong_readiness() {
    check_readiness_with_slow_clocks(&["REALTIME", "MONOTONIC", "BOOTTIME"], 25);
}

/// These clocks stop while the host is suspended.
#[test]
fn a_suspend_does_not_prolong_readiness() {
    check_readiness_with_slow_clocks(&["MONOTONIC", "MONOTONIC_RAW"], 0);
}

/// Validator 6 gets newer certificates twice, first from validator 5 and then from validator 4. All are old.
#[test]
fn validators_that_were_cut_off_at_different_times_refuse_while_they_reach_only_each_other() {
    let mut cluster = TestCluster::start(7);
    let api_urls = [4, 5, 6].map(|index| cluster.get_api_url(index));
    cluster.block_links(|sender, recipient| sender.max(recipient) == 6);
    let first_height = cluster.wait_for_blocks(5, 10);
    cluster.block_links(|sender, recipient| sender.max(recipient) >= 5);
    let second_height = cluster.wait_for_blocks(4, 10);
    cluster.processes.kill(&[0, 1, 2, 3]);
    let statuses =
        api_urls.each_ref().map(|url| wait_for_status(url, |status| status.state == State::NoQuorum));
    assert!(statuses[2].full_height < first_height && statuses[1].full_height < second_height);

    let wait_for_catch_up = |height| {
        wait_for("the catch-up", || {
            api_urls.iter().for_each(|url| assert_refusing(url));
            fetch_status(&api_urls[2]).filter(|status| status.full_height >= height)
        })
    };
    cluster.block_links(|sender, recipient| sender.min(recipient) == 4);
    wait_for_catch_up(first_height);
    cluster.block_links(|_, _| false);
    wait_for_catch_up(second_height);
    let end_time = Instant::now() + Duration::from_secs(1);
    while Instant::now() < end_time {
        api_urls.iter().for_each(|url| assert_refusing(url));
        thread::sleep(Duration::from_millis(20));
    }

    cluster.restart(&[0, 1, 2, 3]);
    cluster.save_transaction(6, "after");
}

#[test]
fn a_validator_is_ready_only_with_the_heights_that_were_saved_during_its_absence() {
    let slow_link = Faults { delay_ms: 150, ..Faults::default() };
    let cluster = TestCluster::start_with(4, |spec| {
        spec.block_interval_ms = 1000;
        spec.validators[3].faults = slow_link.clone();
    });
    let api_url = cluster.get_api_url(3);
    cluster.block_links(|sender, recipient| sender.max(recipient) == 3);
    let height = cluster.wait_for_blocks(0, 3);
    // Full blocks take several round trips to fetch, during which the validator is only a few heights behind.
    cluster.submit_bytes(0, 6_000_000);
    cluster.wait_for_blocks(0, 4);
    cluster.set_faults(3, &slow_link);
    (0..3).for_each(|index| cluster.set_faults(index, &Faults::default()));
    // Polls more often than `wait_for`, because a wrong answer may last only one round trip.
    wait_for("readiness", || {
        (0..200).find(|_| {
            thread::sleep(Duration::from_millis(2));
            is_ready(&api_url)
        })
    });
    let (code, body) = send_request(&format!("{api_url}/v1/finality/{height}?level=saved"), None);
    assert_eq!(code, 200, "{body}");
}

#[test]
fn a_validator_with_a_wrong_clock_refuses_reports_the_error_and_records_no_latency_of_hours() {
    let cluster = TestCluster::start(4);
    let api_url = cluster.get_api_url(0);
    for offset_s in [-7200, 7200, -10, 10] {
        cluster.set_clock_offset(0, offset_s);
        let status = wait_for("the detection of the wrong clock", || {
            let (code, body) =
                send_request(&format!("{api_url}/v1/transactions"), Some(&create_unique_transaction(8)));
            assert!(matches!(code, 202 | 503), "{code} at an offset of {offset_s} s: {body}");
            fetch_status(&api_url).filter(|status| {
                status.not_ready_reason == Some(NotReadyReason::WrongClock)
                    && (status.clock_error_ms - 1000 * offset_s).abs() < 3000
            })
        });
        assert_eq!(status.state, State::Syncing);
        assert_refusing(&api_url);
        cluster.wait_for_metric("tiercert_clock_error_seconds", offset_s as f64 - 3.0..offset_s as f64 + 3.0);
        cluster.save_transaction(1, "beside a wrong clock");
    }
    assert!(cluster.wait_for_log_line("clock differs from the chain's time").contains("clock_error_ms"));
    cluster.set_clock_offset(0, 0);
    cluster.save_transaction(0, "after");
    for level in ["preliminary", "full", "saved"] {
        let series = format!("tiercert_finality_latency_seconds_sum{{level=\"{level}\"}}");
        assert!(fetch_metric(&api_url, &series).unwrap() < 3600.0, "{series}");
    }
}

#[test]
fn a_saved_payment_that_is_resent_minutes_after_its_expiry_gets_its_proof() {
    let cluster = TestCluster::start(4);
    let url = format!("{}/v1/transactions?wait=saved", cluster.get_api_url(0));
    let submit = |transaction| {
        wait_for("an answer", || {
            Some(send_request(&url, Some(transaction))).filter(|(code, _)| !matches!(code, 503 | 504))
        })
    };
    let (payment, mut unsent) = (create_transaction("payment"), create_transaction("unsent"));
    unsent["expires_at_ms"] = get_time_ms().into();
    let (code, proof) = submit(&payment);
    assert_eq!(code, 200, "{proof}");
    (0..4).for_each(|index| cluster.set_clock_offset(index, 600));
    cluster.wait_for_blocks(0, 8);

    let (code, later_proof) = submit(&payment);
    assert_eq!(code, 200, "{later_proof}");
    assert_eq!(later_proof["finality"]["block_hash"], proof["finality"]["block_hash"]);
    assert_eq!(submit(&unsent).1["error"]["code"], "expired");
}

#[test]
fn a_validator_that_shuts_down_fails_its_health_check_whenever_it_refuses_submissions() {
    let mut cluster = TestCluster::start(4);
    let (process, api_url) = (cluster.restart_in_shell(0, "true"), cluster.get_api_url(0));
    process.send_signal(Signal::TERM);
    // Either request fails once the process has exited.
    let submit =
        || ureq::post(format!("{api_url}/v1/transactions")).send(create_unique_transaction(8).to_string());
    wait_for("a refusal", || submit().err());
    assert!(!is_ready(&api_url));
}
