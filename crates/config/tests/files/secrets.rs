//! The files and errors that could reveal a key or a password.

use std::{fs, os::unix::fs::PermissionsExt};

use tiercert_config::{KeyHandles, NodeConfig, NodeKeys, erase_keys, initialize_validator, read_roster};

use crate::{Ceremony, edit_text};

fn list_names(ceremony: &Ceremony, directory: &str) -> Vec<String> {
    let entries = fs::read_dir(ceremony.get_path(directory)).unwrap();
    let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn erasure_covers_leftover_copies_and_goes_on_after_a_failure() {
    let ceremony = Ceremony::new();
    let config = initialize_validator(&ceremony.get_init_options(0)).unwrap().config;
    let vote_key = NodeKeys::read(&config).unwrap().unwrap().vote_key;
    let get_path = |name: &str| ceremony.get_path(&format!("0/{name}"));
    fs::create_dir(get_path("setup-0123abcd")).unwrap();
    fs::create_dir(get_path("setup-notes")).unwrap();
    for name in ["setup-0123abcd/result.share", ".tmpShare1", "data/ceremony-1.share"] {
        fs::copy(get_path("share.key"), get_path(name)).unwrap();
    }
    fs::hard_link(get_path("vote.key"), get_path(".tmpVote01")).unwrap();
    fs::copy(get_path("genesis.json"), get_path(".tmpPublic")).unwrap();
    // Neither a write nor `unlink` works on a directory, as on a read-only mount.
    fs::remove_file(get_path("share.key")).unwrap();
    fs::create_dir(get_path("share.key")).unwrap();
    assert!(
        erase_keys(&config, vote_key, &KeyHandles::default()).unwrap_err().to_string().contains("share.key")
    );
    fs::remove_dir(get_path("share.key")).unwrap();
    let expected_names = [
        ".tmpPublic",
        "config.toml",
        "data",
        "genesis.json",
        "roster-entry.toml",
        "setup-notes",
        "transport.key",
        "vote.key.erased",
    ];
    assert_eq!(list_names(&ceremony, "0"), expected_names);
    assert!(!get_path("data/ceremony-1.share").exists());
    erase_keys(&config, vote_key, &KeyHandles::default()).unwrap();
}

#[test]
fn erasure_follows_a_renamed_directory_and_spares_the_keys_that_now_have_its_path() {
    let ceremony = Ceremony::new();
    let config = initialize_validator(&ceremony.get_init_options(0)).unwrap().config;
    initialize_validator(&ceremony.get_init_options(1)).unwrap();
    let (keys, other_names) = (NodeKeys::read(&config).unwrap().unwrap(), list_names(&ceremony, "1"));
    for (source, target) in [("0", "old"), ("1", "0")] {
        fs::rename(ceremony.get_path(source), ceremony.get_path(target)).unwrap();
    }
    erase_keys(&config, keys.vote_key, &keys.secrets.unwrap().handles).unwrap();
    assert_eq!(list_names(&ceremony, "0"), other_names);
    let names = list_names(&ceremony, "old");
    assert_eq!(
        Vec::from_iter(names.iter().filter(|name| name.contains(".key"))),
        ["transport.key", "vote.key.erased"]
    );
}

#[test]
fn only_its_owner_reads_a_configuration_and_no_error_quotes_its_urls() {
    let ceremony = Ceremony::new();
    initialize_validator(&ceremony.get_init_options(0)).unwrap();
    let path = ceremony.get_path("0/config.toml");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let original = fs::read_to_string(&path).unwrap();
    for (line, expected) in [
        (r#"archives = "https://host/secret""#, "line 1, column 12: archives: invalid type: string"),
        (r#"archives = "host:1/a\" secret""#, "expected a sequence"),
        (r#"archives = ["host/secret", 1]"#, "archives[1]"),
        (r#"archives = ["user:secret@host", "host/secret"#, "expected `,`"),
        (r#"archives = [host/secret]"#, "line 1"),
        (r#"archive = ["host?secret"]"#, "expected a boolean"),
        (r#"upstream = ["host/secret"]"#, "unknown field `upstream`"),
        (r#""host/secret" = 1"#, "unknown field"),
        ("archives = []\narchives = ['host/secret']", "line 2"),
    ] {
        edit_text(&path, |_| format!("{line}\n{original}"));
        let error = NodeConfig::read(&path).unwrap_err().to_string();
        assert!(error.contains(expected) && !error.contains("secret"), "{error}");
        // A glob can pass the configuration as a roster.
        let error = read_roster(std::slice::from_ref(&path)).unwrap_err().to_string();
        assert!(!error.contains("secret"), "{error}");
    }
}

#[test]
fn erasure_is_recorded_in_the_data_directory_if_the_key_directory_refuses_that() {
    let ceremony = Ceremony::new();
    let config = initialize_validator(&ceremony.get_init_options(0)).unwrap().config;
    let vote_key = NodeKeys::read(&config).unwrap().unwrap().vote_key;
    let (record_path, share_path) =
        (ceremony.get_path("0/vote.key.erased"), config.data_dir.join("ceremony-1.share"));
    fs::write(&share_path, "sealed").unwrap();
    // No rename replaces a directory, also for root.
    fs::create_dir(&record_path).unwrap();
    erase_keys(&config, vote_key, &KeyHandles::default()).unwrap();
    fs::remove_dir(&record_path).unwrap();
    assert!(!share_path.exists() && !ceremony.get_path("0/vote.key").exists());
    let keys = NodeKeys::read(&config).unwrap().unwrap();
    assert!(keys.vote_key == vote_key && keys.secrets.is_none());

    // A copy of the data directory excuses no other node's missing key.
    let other_config = NodeConfig { transport_key: Some(ceremony.get_path("1/transport.key")), ..config };
    assert!(NodeKeys::read(&other_config).is_err());
}

#[test]
fn erasure_covers_an_own_share_that_the_configuration_does_not_list() {
    for (share_index, is_erased) in [(0, true), (1, false)] {
        let ceremony = Ceremony::new();
        let config = initialize_validator(&ceremony.get_init_options(0)).unwrap().config;
        let vote_key = NodeKeys::read(&config).unwrap().unwrap().vote_key;
        let share_path = ceremony.get_path("0/share.key");
        fs::copy(ceremony.get_init_options(share_index).share, &share_path).unwrap();
        let config = NodeConfig { share_key: None, index: None, ..config };
        erase_keys(&config, vote_key, &KeyHandles::default()).unwrap();
        assert_eq!(share_path.exists(), !is_erased);
    }
}
