//! P5: what validators answer without a quorum.

use tiercert_bench::history::{Answer, Event, Request};
use tiercert_types::Level;

use crate::support::{Run, SLOT_US};

const PARTITION: &str = r#"{ kind = "partition", target.count = 0, at_s = 0 }"#;

#[test]
fn finality_without_a_quorum_breaks_p5() {
    let mut run = Run::new();
    run.lose_quorum(2 * SLOT_US);
    run.assert_violation("P5", "height 4 at level preliminary");
    run.add_event(Event::FaultEnded { fault: 0, time_us: 3 * SLOT_US });
    let summary = run.summarize();
    assert_eq!((summary.violations, summary.outages[0].recovery_s), (vec![], Some(0.201)));
}

#[test]
fn answer_or_silence_three_seconds_into_an_outage_breaks_p5() {
    let mut run = Run::new();
    run.lose_quorum(2_000_000);
    run.add_probe(4_900_000, Answer::Served);
    run.add_probe(5_100_000, Answer::TimedOut);
    assert_eq!(run.summarize().violations, []);
    run.add_probe(7_500_000, Answer::TimedOut);
    run.assert_violation("P5", "silent");
    run.add_probe(9_999_000, Answer::Refused);
    assert_eq!(run.summarize().outages[0].refusal_s, Some(8.0));
    run.add_probe(11_000_000, Answer::Served);
    run.assert_violation("P5", "served a request at 11.000 s");
}

#[test]
fn first_refusal_after_three_seconds_is_no_violation_unless_a_late_probe_was_served() {
    let mut run = Run::new();
    run.lose_quorum(2_000_000);
    run.add_probe(5_000_000, Answer::Served);
    run.add_probe(5_201_000, Answer::Refused);
    let summary = run.summarize();
    assert_eq!((summary.violations, summary.outages[0].refusal_s), (vec![], Some(3.202)));
    run.add_probe(5_000_001, Answer::Served);
    run.assert_violation("P5", "served a request");
}

#[test]
fn minority_that_serves_three_seconds_after_being_cut_off_breaks_p5() {
    for (request, expected_text) in [
        (Request::Latest(Level::Saved), "validator 2 served a request at 5.100 s"),
        (Request::Submission, "validator 2 accepted a submission at 5.100 s"),
    ] {
        let mut run = Run::new();
        run.inject_fault(PARTITION, &[2], 2_000_000, Some(9_000_000));
        run.add_request(5_000_000, request, Answer::Served);
        run.add_request(9_000_000, request, Answer::Served);
        run.add_request(6_000_000, request, Answer::Served).validator = 3;
        run.assert_no_violation();
        run.add_request(5_100_000, request, Answer::Served);
        run.assert_violation("P5", expected_text);
    }
}

#[test]
fn submissions_that_hang_without_a_quorum_break_p5() {
    let mut run = Run::new();
    run.lose_quorum(2_000_000);
    for sent_us in [6_000_000, 8_500_000] {
        run.add_probe(sent_us, Answer::Refused);
        run.add_request(sent_us, Request::Submission, Answer::TimedOut);
    }
    run.assert_violation("P5", "silent");
}

#[test]
fn stream_that_stays_open_without_a_quorum_breaks_p5() {
    let mut run = Run::new();
    run.inject_fault(PARTITION, &[2], 2_000_000, None);
    run.add_request(4_600_000, Request::Stream, Answer::Served);
    run.add_request(5_100_000, Request::Stream, Answer::Served);
    run.assert_no_violation();
    run.add_request(5_600_000, Request::Stream, Answer::Served);
    run.assert_violation("P5", "kept a stream open at 5.600 s");
}

#[test]
fn groups_of_a_staggered_partition_stay_cut_off_after_they_are_joined() {
    let mut run = Run::new();
    let fault = r#"{ kind = "staggered_partition", target.region = "a", target.count = 2, at_s = 1, duration_s = 16 }"#;
    run.inject_fault(fault, &[2, 3], 4_000_000, Some(18_000_000));
    run.add_event(Event::FaultStarted { fault: 1, time_us: Some(2_000_000), targets: vec![2] });
    run.add_event(Event::FaultEnded { fault: 1, time_us: 10_000_000 });
    run.add_request(10_200_000, Request::Submission, Answer::Served);
    run.assert_violation("P5", "accepted a submission at 10.200 s without a quorum since 2.000 s");
}

#[test]
fn exits_that_leave_no_quorum_are_an_outage() {
    let mut run = Run::new();
    run.inject_fault(r#"{ kind = "kill", target.count = 0 }"#, &[0], 0, None);
    run.assert_no_violation();
    run.add_exit(0);
    run.assert_violation("P5", "became final without a quorum since 1.000 s");
}

#[test]
fn service_deep_into_an_unexplained_halt_breaks_p5() {
    let mut run = Run::with_slots(&[0, 1, 60]);
    run.add_probe(10_900_000, Answer::Served);
    run.add_probe(25_000_000, Answer::Served);
    assert!(run.summarize().violations.iter().all(|violation| violation.promise != "P5"));
    run.add_probe(20_000_000, Answer::Served);
    run.assert_violation("P5", "served a request at 20.000 s without a new block since 0.500 s");
}

#[test]
fn follower_must_refuse_4200_ms_into_an_outage_and_may_serve_during_a_partition() {
    let mut run = Run::new();
    run.history.header.scenario.followers = 1;
    run.inject_fault(PARTITION, &[0, 1, 2], 2_000_000, Some(9_000_000));
    run.add_request(8_000_000, Request::Submission, Answer::Served).validator = 4;
    run.assert_no_violation();

    let mut run = Run::new();
    run.history.header.scenario.followers = 1;
    run.lose_quorum(9_000_000);
    run.add_request(13_200_000, Request::Submission, Answer::Served).validator = 4;
    run.assert_no_violation();
    run.add_request(13_200_001, Request::Submission, Answer::Served).validator = 4;
    run.assert_violation("P5", "4 accepted a submission at 13.200 s");
}

#[test]
fn follower_has_the_same_limit_in_serial_mode() {
    let mut run = Run::new();
    run.override_scenario(&["followers=1", "combine.mode=serial"]);
    run.lose_quorum(9_000_000);
    run.add_request(13_200_000, Request::Submission, Answer::Served).validator = 4;
    run.assert_no_violation();
    run.add_request(13_200_001, Request::Submission, Answer::Served).validator = 4;
    run.assert_violation("P5", "4 accepted a submission at 13.200 s");
}
