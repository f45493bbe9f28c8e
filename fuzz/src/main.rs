//! The libFuzzer entry point. `FUZZ_TARGET` names the target, and `FUZZ_SEEDS` a directory that receives its seeds.

#![no_main]

mod chunks;
mod targets;
mod tls_client;
mod traffic;

use std::{env, fs, path::PathBuf, process, sync::LazyLock};

use targets::{TARGETS, Target};

static TARGET: LazyLock<Box<dyn Target>> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    let Some((_, create_target)) = TARGETS.iter().find(|(candidate, _)| *candidate == name) else {
        eprintln!("FUZZ_TARGET is {name:?}, expected one of {:?}", TARGETS.map(|(name, _)| name));
        process::exit(2);
    };
    create_target()
});

fn write_seeds() {
    let Some(directory) = env::var_os("FUZZ_SEEDS").map(PathBuf::from) else { return };
    fs::create_dir_all(&directory).unwrap();
    for (index, seed) in TARGET.create_seeds().iter().enumerate() {
        assert!(TARGET.run_input(seed), "seed {index} is rejected, so the target is out of date");
        fs::write(directory.join(index.to_string()), seed).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    TARGET.run_input(input);
});
