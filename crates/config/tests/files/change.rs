use std::path::{Path, PathBuf};

use tiercert_config::{
    ChangeRequest, EntryLabels, ROSTER_ENTRY_FILE, Result, create_change, create_genesis, generate_keys,
    read_change, read_genesis, read_roster, rewrite_roster_entry, write_change,
};
use tiercert_dkg::{Change, ChangeSummary, KeyAction, RegionMargin};
use tiercert_types::{EpochInfo, Genesis};

use crate::{Ceremony, assert_refused, create_settings, edit_text};

struct Chain {
    ceremony: Ceremony,
    genesis: Genesis,
    current: EpochInfo,
}

impl Chain {
    fn new() -> Self {
        let ceremony = Ceremony::new();
        let genesis = read_genesis(&ceremony.get_path("dealer/genesis.json")).unwrap();
        Self { ceremony, current: EpochInfo::from(&genesis), genesis }
    }

    fn generate_joiner(&self, name: &str, region: &str) -> PathBuf {
        let (directory, address) = (self.ceremony.get_path(name), &format!("{name}:1"));
        generate_keys(&directory, EntryLabels { name, region, address }).unwrap();
        directory.join(ROSTER_ENTRY_FILE)
    }

    fn propose_change(&self, roster_paths: &[PathBuf], settings: &[&str]) -> Result<Change> {
        let settings = settings.iter().map(|&setting| setting.into()).collect();
        let request =
            ChangeRequest { roster_paths: roster_paths.into(), settings, ..ChangeRequest::default() };
        create_change(&self.genesis, &self.current, 1, &request)
    }
}

/// Leaves the fields that release 0.4.0 wrote.
fn remove_signature(path: &Path) {
    let is_released = |line: &&str| !line.starts_with("encryption_") && !line.starts_with("signature");
    edit_text(path, |text| text.split_inclusive('\n').filter(is_released).collect());
}

#[test]
fn the_summary_names_joiners_leavers_differences_and_margins() {
    let chain = Chain::new();
    let labels = EntryLabels { name: "Bank", region: "b", address: "moved:1" };
    let moved = rewrite_roster_entry(&chain.ceremony.get_path("3"), labels).unwrap();
    let joiners = [chain.generate_joiner("x", "c"), chain.generate_joiner("y", "d")];
    let paths = [&chain.ceremony.get_entry_paths()[1..], &joiners].concat();
    paths[..2].iter().for_each(|path| remove_signature(path));
    let change =
        chain.propose_change(&paths, &["shard_size=8", "share_width = 1", "min_attestations=4"]).unwrap();
    let summary = ChangeSummary::new(&change, &chain.current);
    let expected = format!(
        r#"Change {} ends epoch 0 (sequence 1).
Validators: 4 -> 5, threshold 3 -> 4
Keys: new shares of the same group key
Attestations: at least 4 of 5
Joins: validator 3 "x" at x:1 in "c", vote key {:.32}
Joins: validator 4 "y" at y:1 in "d", vote key {:.32}
Leaves: validator 0 at host-0:9000 in "a", vote key {:.32}
Validators with a new index: 3
Validators with their first encryption key: 1
share_width: 2 -> 1
shard_size: 32 -> 8
validators[2].address: "host-3:9000" -> "moved:1"
validators[2].name: "" -> "Bank"
validators[2].region: "a" -> "b"
Margin after the loss of "a": -1
Margin after the loss of "b": 0
Margin after the loss of "c": 0
Margin after the loss of "d": 0"#,
        change.compute_id(),
        change.roster[3].vote_key,
        change.roster[4].vote_key,
        chain.current.members[0].vote_key,
    );
    assert_eq!(summary.to_string(), expected);
    let key_difference = summary.differences.iter().find(|own| own.key == "validators[2].encryption_key");
    assert_eq!(key_difference.unwrap().new, moved.encryption_key.unwrap().to_string());
    let warnings = Vec::from_iter(summary.regions.iter().filter_map(RegionMargin::format_warning));
    assert_eq!(warnings, [r#"region "a" holds 2 validators, more than f = 1: its loss halts the chain"#]);
}

#[test]
fn an_unsigned_entry_is_valid_for_a_genesis_and_a_present_member_but_not_for_a_joiner() {
    let chain = Chain::new();
    let paths = [chain.ceremony.get_entry_paths(), vec![chain.generate_joiner("x", "a")]].concat();
    paths.iter().for_each(|path| remove_signature(path));
    create_genesis(read_roster(&paths).unwrap(), create_settings(), None).unwrap();
    assert_eq!(
        chain.propose_change(&paths[..4], &[]).unwrap().get_key_action(&chain.current),
        KeyAction::KeepShares
    );
    assert_refused(chain.propose_change(&paths, &[]), "validator 4 is no present member");
}

#[test]
fn an_edited_entry_is_refused() {
    let chain = Chain::new();
    let paths = chain.ceremony.get_entry_paths();
    edit_text(&paths[2], |text| text.replace("host-2", "other"));
    assert_refused(chain.propose_change(&paths, &[]), "validator 2: the signature");
    assert_refused(
        create_genesis(read_roster(&paths).unwrap(), create_settings(), None),
        "validator 2: the signature",
    );
}

#[test]
fn only_a_new_typing_error_is_refused() {
    let mut chain = Chain::new();
    let paths = [chain.ceremony.get_entry_paths(), vec![chain.generate_joiner("x", "A")]].concat();
    assert_refused(chain.propose_change(&paths, &[]), "use one spelling");
    (chain.current.members[0].region, chain.current.members[1].address) = ("A".into(), "127.0.1:1".into());
    chain.propose_change(&[], &["parameters.combine_mode=individual", "global_merge=true"]).unwrap();
}

#[test]
fn a_refused_setting_is_named() {
    let chain = Chain::new();
    for (setting, expected) in [
        ("block_interval_ms=100", "the schedule of slots cannot change"),
        ("genesis_time_ms=1", "the schedule of slots cannot change"),
        ("shard_size", "--set shard_size: expected KEY=VALUE"),
        ("shards=3", "unknown key, expected one of"),
        ("shard_size=many", "--set shard_size=many: invalid type"),
        ("shard_size=1", "parameters.shard_size is 1"),
        ("share_width=-1", "--set share_width=-1: invalid digit"),
    ] {
        assert_refused(chain.propose_change(&[], &[setting]), expected);
    }
}

#[test]
fn a_change_saved_on_windows_is_the_same_change_and_is_never_overwritten() {
    let chain = Chain::new();
    let (path, change) =
        (chain.ceremony.get_path("change.json"), chain.propose_change(&[], &["redundancy=3"]).unwrap());
    write_change(&path, &change).unwrap();
    assert_refused(write_change(&path, &change), "already exists");
    edit_text(&path, |text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    assert_eq!(read_change(&path, &chain.genesis, &chain.current).unwrap(), change);
    edit_text(&path, |text| text.replace("host-1", "127.0.0.010"));
    assert_refused(read_change(&path, &chain.genesis, &chain.current), "change.json: validator 1: the host");
}
