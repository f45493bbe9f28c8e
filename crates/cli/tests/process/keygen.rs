//! `keygen` on its own.

use std::{fs, process::Command};

use crate::support::{EXECUTABLE, Workspace};

/// Prints the path of each synced descriptor.
const SYNC_TRACER_SOURCE: &str = r#"
#include <stdio.h>
#include <unistd.h>
int fsync(int descriptor) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) < 0 || fprintf(stderr, "%s\n", path) < 0;
}
"#;

#[test]
fn keygen_syncs_the_parent_of_each_directory_that_it_creates() {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("trace.c"), SYNC_TRACER_SOURCE).unwrap();
    let script = "cc -shared -fPIC -o trace.so trace.c && \
                  LD_PRELOAD=./trace.so exec \"$0\" keygen --dir a/b/c --region a --address localhost:1";
    let mut command = Command::new("sh");
    command.args(["-c", script, EXECUTABLE]);
    let mut process = workspace.spawn_command(command);
    process.assert_exit(0, "");
    let synced_paths = process.read_stderr();
    for name in [".", "a", "a/b", "a/b/c"] {
        let path = workspace.get_path(name).canonicalize().unwrap();
        assert!(synced_paths.lines().any(|line| path == *line), "{name} is not among:\n{synced_paths}");
    }
}
