//! The setup of a network through files, and the refusal of each wrong file.

mod address;
mod change;
mod genesis;
mod limits;
mod links;
mod secrets;
mod setup;
mod spelling;

use std::{
    fs,
    path::{Path, PathBuf},
};

use tempfile::TempDir;
use tiercert_config::{
    ChainSettings, EntryLabels, InitOptions, ROSTER_ENTRY_FILE, Result, create_genesis, generate_keys,
    read_roster, write_dealing,
};
use tiercert_types::Parameters;

/// Four operators' directories, `0` to `3`, after `keygen`, and the dealer's output in `dealer`.
struct Ceremony(TempDir);

impl Ceremony {
    fn new() -> Self {
        let ceremony = Self(TempDir::new().unwrap());
        for index in 0..4 {
            generate_keys(
                &ceremony.get_path(&index.to_string()),
                EntryLabels { name: "", region: "a", address: &format!("host-{index}:9000") },
            )
            .unwrap();
        }
        ceremony.deal("dealer");
        ceremony
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn get_entry_paths(&self) -> Vec<PathBuf> {
        (0..4).map(|index| self.get_path(&format!("{index}/{ROSTER_ENTRY_FILE}"))).collect()
    }

    fn deal(&self, directory: &str) {
        let roster = read_roster(&self.get_entry_paths()).unwrap();
        let (genesis, shares) = create_genesis(roster, create_settings(), None).unwrap();
        write_dealing(&self.get_path(directory), &genesis, shares).unwrap();
    }

    fn get_init_options(&self, index: usize) -> InitOptions {
        InitOptions {
            application: None,
            directory: self.get_path(&index.to_string()),
            genesis: self.get_path("dealer/genesis.json"),
            share: self.get_path(&format!("dealer/shares/share-{index}.key")),
            data_dir: None,
            listen_address: None,
            api_address: None,
        }
    }
}

fn create_settings() -> ChainSettings {
    ChainSettings {
        application: None,
        retain_blocks: None,
        genesis_time_ms: 1_800_000_000_000,
        block_interval_ms: 500,
        share_width: 2,
        development: false,
        parameters: Parameters::default(),
    }
}

fn edit_text(path: &Path, edit: impl FnOnce(String) -> String) {
    fs::write(path, edit(fs::read_to_string(path).unwrap())).unwrap();
}

fn edit_json(path: &Path, pointer: &str, value: serde_json::Value) {
    edit_text(path, |text| {
        let mut root: serde_json::Value = serde_json::from_str(&text).unwrap();
        *root.pointer_mut(pointer).unwrap() = value;
        root.to_string()
    });
}

/// Returns the message of the refusal, which must be bad input and contain `expected`.
#[track_caller]
fn assert_refused<T>(result: Result<T>, expected: &str) -> String {
    let Err(error) = result else { panic!("expected an error with {expected:?}") };
    assert!(
        error.is_bad_input() && error.to_string().contains(expected),
        "expected {expected:?} in: {error}"
    );
    error.to_string()
}
