//! The child process. The ledger's tests run a real application as one.

use std::{
    fs::{self, File},
    net::TcpListener,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use tiercert_application::{
    ApplicationCommand, CommandError, Confinement, Options,
    abci::Address,
    testing::{TestNode, create_options},
};

use crate::mock::wait_for_problem;

fn create_command_options(directory: &Path, template: &str) -> Options {
    let options = create_options(directory, r#"{"chain_id": "test"}"#);
    let command =
        ApplicationCommand::parse(template, &options.address, &directory.join("the state")).unwrap();
    Options { command: Some(command), ..options }
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < Duration::from_secs(60), "timeout while waiting for {description}");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn process_behind_a_wrapper_ends_with_the_node_and_excludes_a_second_one() {
    let directory = tempfile::tempdir().unwrap();
    let template = r#"sh -c '(echo "$1" > "$0/address"; exec sleep 100); true' {directory} {address}"#;
    let options = create_command_options(directory.path(), template);
    let node = TestNode::start(options.clone(), Default::default());
    let read_address = || fs::read_to_string(directory.path().join("the state/address")).unwrap_or_default();
    wait_until("the start", || read_address().trim() == options.address.to_string());

    wait_for_problem(
        &TestNode::start(options.clone(), Default::default()),
        "an earlier process of the application",
    );
    drop(node);
    let lock_file = File::open(options.results_directory.join("application.lock")).unwrap();
    wait_until("the exit of `sleep`", || lock_file.try_lock().is_ok());
}

#[test]
fn failed_start_is_reported_and_repeated() {
    for (template, expected_text) in
        [("sh -c 'exit 7'", "exit status: 7"), ("/absent/program", "cannot run /absent/program")]
    {
        let directory = tempfile::tempdir().unwrap();
        let node = TestNode::start(create_command_options(directory.path(), template), Default::default());
        wait_for_problem(&node, expected_text);
        node.wait_until(|status| status.failure_count >= 3);
    }
}

#[test]
fn address_of_another_process_or_file_is_left_alone() {
    let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let file_path = directory.path().join("notes.txt");
    fs::write(&file_path, "notes").unwrap();
    for (address, expected_text) in [
        (format!("tcp://{}", listener.local_addr().unwrap()).parse().unwrap(), "Address already in use"),
        (Address::Unix(file_path.clone()), "not a socket"),
    ] {
        let options = Options { address, ..create_command_options(directory.path(), "sleep 100") };
        wait_for_problem(&TestNode::start(options, Default::default()), expected_text);
    }
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err() && file_path.exists());
}

#[test]
fn state_directory_that_holds_a_private_path_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = create_command_options(directory.path(), "sleep 100");
    let confinement =
        Confinement { private_paths: vec![directory.path().join("the state")], ..Default::default() };
    options.command = options.command.map(|command| command.with_confinement(Some(confinement)));
    wait_for_problem(&TestNode::start(options, Default::default()), "state_dir must not contain");
}

#[test]
fn invalid_command_is_refused() {
    let address = Address::Unix("socket".into());
    let parse = |template| ApplicationCommand::parse(template, &address, Path::new("state"));
    assert_eq!(parse("app --port {port}"), Err(CommandError::NoPort(address.clone())));
    for template in ["", " ", "app 'open"] {
        assert_eq!(parse(template), Err(CommandError::Malformed(template.into())));
    }
}

#[test]
fn node_that_inherits_orphans_leaves_no_zombie_of_a_wrapper() {
    rustix::process::set_child_subreaper(Some(rustix::process::getpid())).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let template = r#"sh -c 'sleep 100 & echo $! >> "$0/pids"' {directory}"#;
    let node = TestNode::start(create_command_options(directory.path(), template), Default::default());
    node.wait_until(|status| status.failure_count >= 1);
    let pids = fs::read_to_string(directory.path().join("the state/pids")).unwrap();
    let process_path = Path::new("/proc").join(pids.lines().next().unwrap());
    wait_until("the end of the orphan", || !process_path.exists());
}
