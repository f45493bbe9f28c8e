//! Sets `TIERCERT_COMMIT` for benchmark results, unless the environment has it or the source has no Git repository.

use std::{path::Path, process::Command};

const SOURCE_PATHS: [&str; 3] = ["../../crates", "../../Cargo.toml", "../../Cargo.lock"];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rerun-if-env-changed=TIERCERT_COMMIT");
    if let Some(commit) = std::env::var("TIERCERT_COMMIT").ok().or_else(describe_commit) {
        println!("cargo::rustc-env=TIERCERT_COMMIT={commit}");
    }
}

fn describe_commit() -> Option<String> {
    if !Path::new("../../.git").exists() {
        return None;
    }
    let head_log = run_git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    for path in SOURCE_PATHS.into_iter().chain([&*head_log]).filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
    }
    let changes = run_git(&[&["status", "--porcelain", "--"][..], &SOURCE_PATHS].concat())?;
    Some(run_git(&["rev-parse", "--short", "HEAD"])? + if changes.is_empty() { "" } else { "-modified" })
}

fn run_git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--no-optional-locks").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
