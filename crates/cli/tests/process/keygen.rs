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

#[test]
fn keygen_signs_a_named_entry_and_can_rewrite_it_for_the_same_keys() {
    let workspace = Workspace::new();
    let run_keygen = |options: &str| {
        workspace.run(&format!("keygen --region a {options}"));
        let entry =
            tiercert_config::read_roster(&[workspace.get_path("roster-entry.toml")]).unwrap().remove(0);
        assert!(entry.signature.is_some() && entry.verify_signature().is_ok());
        entry
    };
    workspace.spawn("keygen --region a --address first:1 --keep-keys").assert_exit(2, "vote.key");
    let first = run_keygen("--address first:1 --name Bank");
    let second = run_keygen("--address second:1 --name Other --keep-keys");
    assert_eq!([first.name, second.name, second.address], ["Bank", "Other", "second:1"]);
    assert_eq!((first.vote_key, first.encryption_key), (second.vote_key, second.encryption_key));
}

#[test]
fn genesis_warns_only_about_a_region_with_more_than_f_validators() {
    let workspace = Workspace::new();
    let mut arguments = String::from("genesis --out dealer --roster");
    for (index, region) in ["east", "east", "north", "west"].into_iter().enumerate() {
        workspace.run(&format!("keygen --dir {index} --region {region} --address host-{index}:1"));
        arguments += &format!(" {index}/roster-entry.toml");
    }
    let mut process = workspace.spawn(&arguments);
    process.assert_exit(0, "region \"east\" holds 2 validators, more than f = 1");
    assert_eq!(process.read_stderr().lines().count(), 1);
}
