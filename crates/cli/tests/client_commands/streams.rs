//! The standard streams and the environment that a command inherits.

use std::{
    io::{self, Read, Write},
    process::Stdio,
    thread,
    time::Duration,
};

use rustix::io::ioctl_fionbio;
use serde_json::json;
use tiercert_client::{
    Level,
    testing::{Behavior, build_chain},
};

use crate::Workspace;

/// The time in which a command reaches its first read or write.
const START_DELAY: Duration = Duration::from_millis(500);

#[test]
fn output_waits_for_a_full_non_blocking_pipe() {
    let (workspace, _endpoints) =
        Workspace::start_cluster(&build_chain(3), [Behavior::NoQuorum, Behavior::Honest]);
    let cases = [
        ("watch --cluster . --from-height 1 --count 3", 0, "height 3"),
        ("watch --cluster . --count 1", 0, "reconnecting"),
        ("submit --cluster . --text a --no-wait", 0, "expires_at_ms"),
        ("submit --cluster . --text a --no-wait --json", 0, "expires_at_ms"),
        ("status --cluster absent.json", 2, "absent.json"),
        ("watch --help", 0, "--from-height"),
        ("watch --unknown", 2, "--unknown"),
    ];
    let processes = cases.map(|(arguments, ..)| {
        let (reader, mut writer) = io::pipe().unwrap();
        ioctl_fionbio(&writer, true).unwrap();
        while writer.write(&[b' '; 4096]).is_ok() {}
        let mut command = workspace.build_command(arguments);
        (command.stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap(), reader)
    });
    thread::sleep(START_DELAY);
    for ((mut process, mut reader), (arguments, code, expected)) in processes.into_iter().zip(cases) {
        let mut output = String::new();
        reader.read_to_string(&mut output).unwrap();
        assert_eq!(process.wait().unwrap().code(), Some(code), "{arguments}");
        assert!(output.contains(expected), "{arguments}: {}", output.trim());
    }
}

#[test]
fn input_waits_for_an_empty_non_blocking_pipe() {
    let chain = build_chain(1);
    let workspace = Workspace::new(&json!(chain.keys.genesis));
    let (reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&reader, true).unwrap();
    let mut command = workspace.build_command("verify --genesis genesis.json -");
    let mut process = command.stdin(reader).stdout(Stdio::null()).spawn().unwrap();
    thread::sleep(START_DELAY);
    write!(writer, "{}", json!(chain.get_finality(1, Level::Full))).unwrap();
    drop(writer);
    assert!(process.wait().unwrap().success());
}

#[test]
fn an_empty_log_variable_selects_the_default_level() {
    let (workspace, _endpoints) =
        Workspace::start_cluster(&build_chain(1), [Behavior::NoQuorum, Behavior::Honest]);
    for (value, has_warning) in [("", true), ("error", false)] {
        let output =
            workspace.run_with_environment("watch --cluster . --count 1", &[("TIERCERT_LOG", value)]);
        assert_eq!(output.expect_code(0).stderr.contains("WARN"), has_warning, "{value:?}");
    }
}
