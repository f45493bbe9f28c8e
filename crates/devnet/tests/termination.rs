//! This test has its own executable, since each of its many forks briefly holds the sockets of concurrent tests.

use std::process::Command;

use tiercert_devnet::{Cluster, ClusterSpec, PortRange, prepare};

#[test]
fn process_that_sigterm_is_ending_at_its_kill_is_no_unexpected_exit() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(8, None).unwrap());
    let spec = ClusterSpec::new_local(vec!["a".into(); 4], &ports);
    let (indices, executable) = (spec.get_indices(), directory.path().join("sleeper"));
    let script = r#"printf '#!/bin/sh\nexec sleep 100\n' > "$0" && chmod +x "$0""#;
    assert!(Command::new("sh").args(["-c", script]).arg(&executable).status().unwrap().success());
    let mut cluster = Cluster::new(&executable, prepare(directory.path(), &spec, &indices).unwrap());
    for _ in 0..20 {
        cluster.spawn_all(&indices).unwrap();
        cluster.terminate(&indices);
        let exits = cluster.kill(&indices);
        assert!(exits.is_empty(), "{exits:?}");
    }
}
