//! Ports, files and process control. The tests of the `tiercert` package run real validators.

use std::{
    fs,
    net::{TcpListener, UdpSocket},
    path::Path,
    process::Command,
    sync::atomic::AtomicBool,
    thread,
    time::Duration,
};

use tempfile::TempDir;
use tiercert_config::{NodeConfig, load_validator};
use tiercert_devnet::{
    Cluster, ClusterSpec, DevnetDirectory, Error, Link, NetworkSpec, PortRange, check_resources, prepare,
    spawn_child,
};

fn create_spec() -> (ClusterSpec, PortRange) {
    let ports = PortRange::reserve(8, None).unwrap();
    (ClusterSpec::new_local(["a", "a", "b", "c"].map(String::from).into(), &ports), ports)
}

#[track_caller]
fn assert_error<T>(result: Result<T, Error>, expected: &str) {
    let message = result.err().map(|error| error.to_string()).unwrap_or_default();
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

#[test]
fn reserved_ranges_do_not_overlap_while_their_ports_are_unbound() {
    let ranges: Vec<_> = (0..30).map(|_| PortRange::reserve(90, None).unwrap()).collect();
    let mut base_ports: Vec<_> = ranges.iter().map(|range| range.get_port(0)).collect();
    base_ports.sort();
    assert!(base_ports.windows(2).all(|pair| pair[1] - pair[0] >= 90), "{base_ports:?}");
}

#[test]
fn refuses_unavailable_ports_and_says_what_to_change() {
    let ports = PortRange::reserve(8, None).unwrap();
    let _listener = TcpListener::bind(("127.0.0.1", ports.get_port(5))).unwrap();
    let expected = format!("port {} cannot be bound", ports.get_port(5));
    assert_error(PortRange::reserve(8, Some(ports.get_port(0))), &expected);
    let _socket = UdpSocket::bind(("127.0.0.1", ports.get_port(2))).unwrap();
    let expected = format!("UDP port {} cannot be bound", ports.get_port(2));
    assert_error(PortRange::reserve(4, Some(ports.get_port(0))), &expected);
    assert_error(PortRange::reserve(8, Some(65_530)), "change --base-port");
    assert_error(PortRange::reserve(60_000, None), "ip_local_port_range");
}

#[test]
fn preflight_lists_every_shortage() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("not/created");
    check_resources(&path, 4, 4, 0).unwrap();
    assert_error(check_resources(&path, 4, 4, u64::MAX), "MB of disk space are required");
    for expected in ["ulimit -Hn", "kernel.pid_max", "free memory", "free space"] {
        assert_error(check_resources(&path, 1 << 30, 1 << 30, 0), expected);
    }
}

#[test]
fn hosts_with_the_same_seed_build_the_same_genesis() {
    let (spec, _ports) = create_spec();
    let prepare_host = |seed, indices: &[u32]| {
        let directory = TempDir::new().unwrap();
        let layout = prepare(directory.path(), &ClusterSpec { seed, ..spec.clone() }, indices).unwrap();
        assert_eq!(fs::read_dir(directory.path().join("validators")).unwrap().count(), indices.len());
        for index in indices {
            assert_eq!(*load_validator(&layout.validators[index].config).unwrap().genesis, layout.genesis);
        }
        layout.genesis
    };
    let genesis = prepare_host(Some(7), &[0, 1]);
    assert_eq!(genesis, prepare_host(Some(7), &[2, 3]));
    assert_ne!(genesis.group_key, prepare_host(Some(8), &[0]).group_key);
    assert_ne!(prepare_host(None, &[0]).group_key, prepare_host(None, &[0]).group_key);
}

#[test]
fn each_configuration_holds_the_delays_from_its_region_and_its_own_faults() {
    let (directory, (mut spec, _ports)) = (TempDir::new().unwrap(), create_spec());
    let links = [(["a", "b"], 20.0), (["a", "c"], 80.0), (["b", "c"], 150.0)]
        .map(|(between, delay_ms)| Link { between: between.map(String::from), delay_ms, mbit_s: None });
    spec.network = NetworkSpec { links: links.into(), local_delay_ms: Some(1.0), ..NetworkSpec::default() };
    spec.validators[2].faults.withhold = true;
    let layout = prepare(directory.path(), &spec, &spec.get_indices()).unwrap();
    let read_settings = |index| NodeConfig::read(&layout.validators[&index].config).unwrap().development;
    assert_eq!(Vec::from_iter(read_settings(2).shaping.region_delays_ms.into_values()), [20.0, 1.0, 150.0]);
    assert!(read_settings(2).faults.withhold && !read_settings(3).faults.withhold);
}

#[test]
fn an_interrupted_setup_is_redone_and_a_complete_one_is_kept() {
    let (temporary, (spec, _ports)) = (TempDir::new().unwrap(), create_spec());
    let path = temporary.path();
    let mut failing_spec = spec.clone();
    failing_spec.validators[3].faults.forge_probability = 2.0;
    let directory = DevnetDirectory::open(path).unwrap();
    assert_error(DevnetDirectory::open(path), "another devnet is running");
    assert_error(directory.create_chain(&failing_spec), "forge_probability");
    assert!(path.join("validators/3/vote.key").exists());
    drop(directory);

    let vote_key = fs::read(path.join("validators/3/vote.key")).unwrap();
    DevnetDirectory::open(path).unwrap().create_chain(&spec).unwrap();
    assert_eq!(fs::read(path.join("quarantine-1/validators/3/vote.key")).unwrap(), vote_key);
    fs::write(path.join("cluster.json"), "stale").unwrap();
    let directory = DevnetDirectory::open(path).unwrap();
    assert_eq!(directory.read_spec().unwrap(), Some(spec));
    assert!(path.join("validators/3/data").exists() && !path.join("cluster.json").exists());
}

#[test]
fn refuses_a_directory_with_another_genesis() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("genesis.json"), "{}").unwrap();
    assert_error(DevnetDirectory::open(directory.path()), "not a devnet directory");
    assert!(directory.path().join("genesis.json").exists());
}

#[test]
fn a_child_outlives_the_thread_that_requested_it() {
    let mut command = Command::new("sleep");
    command.arg("0.3");
    let mut child = thread::spawn(|| spawn_child(command)).join().unwrap().unwrap();
    assert!(child.wait().unwrap().success());
}

#[test]
fn an_exit_during_the_start_is_reported_with_the_end_of_the_log() {
    let (directory, (spec, _ports)) = (TempDir::new().unwrap(), create_spec());
    let layout = prepare(directory.path(), &spec, &[2]).unwrap();
    let mut cluster = Cluster::start(Path::new("cat"), layout).unwrap();
    let result = cluster.wait_until_saving(Duration::from_secs(60), &AtomicBool::new(false));
    let Err(Error::Exited(exit)) = result else { panic!("expected an exit, not {result:?}") };
    assert_eq!((exit.index, exit.status.code()), (2, Some(1)));
    // `cat` ends its usage error with the name under which it was started.
    assert!(exit.last_log_line.contains("tiercert --help"), "{exit}");
    assert_eq!(cluster.get_pid(2), None);
}
