use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf};

use serde_json::json;
use tiercert_config::{
    ApplicationConfig, ApplicationGenesisFile, ChainSettings, EntryLabels, FollowerOptions, InitOptions,
    NodeConfig, create_genesis, generate_keys, initialize_follower, initialize_validator, load_validator,
    mark_log_current, mark_log_restored, read_genesis, read_roster, write_dealing,
};
use tiercert_types::{Bitmap, ByteArray, DurableState, Record, SavedCertificate};

use crate::{Ceremony, assert_refused, create_settings, edit_json, edit_text};

/// Returns a ceremony in which validator 1 is initialized, and the path of its configuration.
pub fn initialize_one() -> (Ceremony, PathBuf) {
    let ceremony = Ceremony::new();
    assert!(initialize_validator(&ceremony.get_init_options(1)).unwrap().is_first_log_written);
    let config_path = ceremony.get_path("1/config.toml");
    (ceremony, config_path)
}

#[test]
fn a_directory_of_entries_is_read_in_byte_order() {
    let ceremony = Ceremony::new();
    let (directory, paths) = (ceremony.get_path("entries"), ceremony.get_entry_paths());
    fs::create_dir(&directory).unwrap();
    assert_refused(read_roster(std::slice::from_ref(&directory)), "has no .toml file");
    for (index, name) in
        [(2, "abn.toml"), (0, "BNP.toml"), (3, "citi.toml"), (1, "DBS.toml"), (0, "BNP.toml~")]
    {
        fs::copy(&paths[index], directory.join(name)).unwrap();
    }
    assert_eq!(read_roster(&[directory]).unwrap(), read_roster(&paths).unwrap());
}

fn read_log_state(config_path: &std::path::Path) -> DurableState {
    open_log(config_path).2
}

fn open_log(
    config_path: &std::path::Path,
) -> (tiercert_storage::Writer, tiercert_storage::Reader, DurableState) {
    let setup = load_validator(config_path).unwrap();
    tiercert_storage::open(&setup.config.data_dir, setup.genesis.chain_id, setup.index).unwrap()
}

fn is_log_lost(config_path: &std::path::Path) -> bool {
    read_log_state(config_path).is_lost
}

#[test]
fn an_initialized_directory_is_self_contained_and_has_safe_defaults() {
    let (ceremony, _) = initialize_one();
    fs::remove_dir_all(ceremony.get_path("dealer")).unwrap();
    fs::rename(ceremony.get_path("1"), ceremony.get_path("moved")).unwrap();
    let config_path = ceremony.get_path("moved/config.toml");
    let config = load_validator(&config_path).unwrap().config;
    assert_eq!((config.index, config.listen_address.unwrap().to_string().as_str()), (Some(1), "[::]:9000"));
    assert!(config.api.address.ip().is_loopback());
    assert_eq!(read_log_state(&config_path), DurableState::default());
    assert!(fs::read_to_string(config_path).unwrap().contains("\n# max_connections = "));
}

#[test]
fn secrets_have_mode_0600_and_are_never_overwritten() {
    let (ceremony, _) = initialize_one();
    for name in ["1/vote.key", "1/transport.key", "1/share.key", "dealer/shares/share-0.key"] {
        assert_eq!(ceremony.get_path(name).metadata().unwrap().permissions().mode() & 0o777, 0o600, "{name}");
    }
    let transport_key = fs::read(ceremony.get_path("0/transport.key")).unwrap();
    fs::remove_file(ceremony.get_path("0/vote.key")).unwrap();
    assert_refused(
        generate_keys(&ceremony.get_path("0"), EntryLabels { name: "", region: "a", address: "host:1" }),
        "transport.key already exists",
    );
    assert!(!ceremony.get_path("0/vote.key").exists());
    assert_eq!(fs::read(ceremony.get_path("0/transport.key")).unwrap(), transport_key);
}

#[test]
fn a_second_init_never_writes_another_first_log() {
    let (ceremony, config_path) = initialize_one();
    let (options, data_directory) = (ceremony.get_init_options(1), ceremony.get_path("1/data"));
    fs::remove_dir_all(&data_directory).unwrap();
    assert_refused(initialize_validator(&options), "already initialized");
    assert!(!data_directory.exists());

    fs::remove_file(&config_path).unwrap();
    assert!(!initialize_validator(&options).unwrap().is_first_log_written);
    assert!(is_log_lost(&config_path));

    // Only a backup of the three secrets is left.
    let share = ceremony.get_path("backup.key");
    fs::rename(ceremony.get_path("1/share.key"), &share).unwrap();
    fs::remove_dir_all(&data_directory).unwrap();
    fs::remove_file(&config_path).unwrap();
    assert!(!initialize_validator(&InitOptions { share, ..options }).unwrap().is_first_log_written);
    assert!(is_log_lost(&config_path));
}

#[test]
fn init_completes_a_run_that_was_killed_after_it_wrote_the_first_log() {
    let (ceremony, config_path) = initialize_one();
    for name in ["1/config.toml", "1/share.key"] {
        fs::remove_file(ceremony.get_path(name)).unwrap();
    }
    assert!(initialize_validator(&ceremony.get_init_options(1)).unwrap().is_first_log_written);
    assert_eq!(read_log_state(&config_path), DurableState::default());
}

#[test]
fn a_copied_first_log_is_marked_current_only_for_a_validator_that_never_started() {
    let (ceremony, config_path) = initialize_one();
    let [path, copy_path] = ["1/data/first.log", "copy"].map(|name| ceremony.get_path(name));
    fs::copy(&path, &copy_path).unwrap();
    fs::rename(copy_path, path).unwrap();
    assert_refused(mark_log_current(&config_path, false, false), "--never-started");
    assert!(read_log_state(&config_path).is_copy);
    mark_log_current(&config_path, true, false).unwrap();
    assert_eq!(read_log_state(&config_path), DurableState::default());
}

#[test]
fn a_copied_first_log_that_has_caught_up_still_needs_never_started() {
    let (ceremony, config_path) = initialize_one();
    let [path, copy_path] = ["1/data/first.log", "copy"].map(|name| ceremony.get_path(name));
    fs::copy(&path, &copy_path).and_then(|_| fs::rename(copy_path, path)).unwrap();
    let saved = SavedCertificate {
        epoch: Default::default(),
        height: 9,
        signers: Bitmap::full(4),
        signature: ByteArray([1; 48]),
    };
    open_log(&config_path).0.append(&[Record::Saved(saved)]).unwrap();
    assert_refused(mark_log_current(&config_path, false, false), "--never-started");
}

#[test]
fn a_log_that_is_marked_restored_is_marked_current_only_on_request_also_after_a_move() {
    let (ceremony, config_path) = initialize_one();
    mark_log_restored(&config_path).unwrap();
    let [path, copy_path] = ["1/data/active.log", "copy"].map(|name| ceremony.get_path(name));
    fs::copy(&path, &copy_path).unwrap();
    fs::rename(copy_path, path).unwrap();
    assert_refused(mark_log_current(&config_path, true, false), "--undo-mark-restored");
    assert!(read_log_state(&config_path).is_copy);
    mark_log_current(&config_path, true, true).unwrap();
    assert_eq!(read_log_state(&config_path), DurableState::default());
}

#[test]
fn a_restore_mark_applies_to_a_later_data_directory_until_it_is_undone() {
    let (ceremony, config_path) = initialize_one();
    let [data_directory, disk_directory] = ["1/data", "disk"].map(|name| ceremony.get_path(name));
    fs::rename(&data_directory, &disk_directory).and_then(|()| fs::create_dir(&data_directory)).unwrap();
    fs::copy(disk_directory.join("first.log"), data_directory.join("first.log")).unwrap();
    mark_log_restored(&config_path).unwrap();
    fs::remove_dir_all(&data_directory).and_then(|()| fs::rename(disk_directory, data_directory)).unwrap();
    assert_refused(mark_log_current(&config_path, false, true), "--never-started");
    assert_refused(mark_log_current(&config_path, true, false), "--undo-mark-restored");
    assert!(read_log_state(&config_path).is_copy);
    for undoes_restored in [true, false] {
        mark_log_current(&config_path, true, undoes_restored).unwrap();
    }
}

#[test]
fn an_unwritable_floor_file_does_not_prevent_the_restore_mark() {
    let (_ceremony, config_path) = initialize_one();
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("floor_file = \"missing/floor\"\n{config}")).unwrap();
    mark_log_restored(&config_path).unwrap();
    assert!(read_log_state(&config_path).is_copy);
}

#[test]
fn a_missing_or_empty_data_directory_is_not_reported_as_marked() {
    let (ceremony, config_path) = initialize_one();
    let data_directory = ceremony.get_path("1/data");
    fs::remove_dir_all(&data_directory).unwrap();
    assert_refused(mark_log_restored(&config_path), "no vote log to mark");
    fs::create_dir(&data_directory).unwrap();
    assert_refused(mark_log_restored(&config_path), "no vote log to mark");
    assert_eq!(fs::read_dir(data_directory).unwrap().count(), 0);
}

#[test]
fn the_lost_log_of_a_start_on_an_empty_mount_point_is_not_reported_as_marked() {
    let (ceremony, config_path) = initialize_one();
    fs::remove_dir_all(ceremony.get_path("1/data")).unwrap();
    assert!(read_log_state(&config_path).is_lost);
    assert_refused(mark_log_restored(&config_path), "If the disk is not mounted");
}

#[test]
fn init_accepts_files_that_are_already_at_their_destination() {
    let ceremony = Ceremony::new();
    let options = ceremony.get_init_options(1);
    let (genesis, share) = (ceremony.get_path("1/genesis.json"), ceremony.get_path("1/share.key"));
    fs::rename(&options.genesis, &genesis).unwrap();
    fs::rename(&options.share, &share).unwrap();
    let options = InitOptions { genesis, share, ..options };
    assert!(initialize_validator(&options).unwrap().is_first_log_written);
    fs::remove_file(ceremony.get_path("1/config.toml")).unwrap();
    assert!(!initialize_validator(&options).unwrap().is_first_log_written);
}

#[test]
fn init_refuses_mismatched_input_and_writes_nothing() {
    let ceremony = Ceremony::new();
    ceremony.deal("other");
    let options = ceremony.get_init_options(1);
    let initialize_with =
        |share| initialize_validator(&InitOptions { share: ceremony.get_path(share), ..options.clone() });
    assert_refused(
        initialize_with("dealer/shares/share-2.key"),
        "does not match the vote_key of validator 2",
    );
    assert_refused(initialize_with("other/shares/share-1.key"), "not of the chain");
    assert_refused(initialize_with("1/vote.key"), "not a valid threshold share file");
    let data_dir = Some(options.directory.clone());
    assert_refused(
        initialize_validator(&InitOptions { data_dir, ..options.clone() }),
        "must not contain the keys",
    );
    let proof = read_genesis(&options.genesis).unwrap().validators[0].proof_of_possession;
    edit_json(&options.genesis, "/validators/3/proof_of_possession", json!(proof));
    assert_refused(initialize_validator(&options), "proof_of_possession of validator 3");
    edit_json(&options.genesis, "/development", json!(true));
    assert_refused(initialize_validator(&options), "chain_id is not the digest");
    assert_eq!(fs::read_dir(&options.directory).unwrap().count(), 3);
}

#[test]
fn refuses_each_invalid_setting_by_name() {
    let (_ceremony, config_path) = initialize_one();
    let original = fs::read_to_string(&config_path).unwrap();
    for (old, new, expected) in [
        ("data_dir =", "data_directory =", "unknown field `data_directory`"),
        ("data_dir =", "data_dir = \"\" #", "data_dir must not be empty"),
        ("# max_streams", "max_stream", "unknown field `max_stream`"),
        ("# max_streams =", "max_streams = 0 #", "api.limits.max_streams is 0"),
        ("index = 1", "index = 4", "index is 4, but must be from 0 to 3"),
        ("index = 1", "index = 2", "vote.key: the secret key does not match the vote_key of validator 2"),
        ("\"transport.key", "\"../2/transport.key", "does not match the transport_key"),
        ("\"share.key", "\"../dealer/shares/share-2.key", "does not match the share_keys"),
        (":8600", ":9000", "both use port 9000"),
        ("[api]", "[development.faults]\nwithhold = true\n[api]", "`development` is true"),
        ("[api]", "[development.shaping]\njitter_ms = 1\n[api]", "`development` is true"),
    ] {
        fs::write(&config_path, original.replace(old, new)).unwrap();
        assert_refused(load_validator(&config_path), expected);
    }
}

#[test]
fn only_addresses_and_parameters_of_the_genesis_may_change_after_init() {
    let (ceremony, config_path) = initialize_one();
    let (path, other) = (ceremony.get_path("1/genesis.json"), Ceremony::new());
    edit_json(&path, "/validators/2/address", json!("[2001:db8::1]:9000"));
    edit_json(&path, "/parameters/max_delay_ms", json!(300));
    assert_eq!(load_validator(&config_path).unwrap().genesis.parameters.max_delay_ms, 300);
    let other_genesis = json!(read_genesis(&other.get_path("dealer/genesis.json")).unwrap());
    let mut edits = vec![("/development", json!(true)), ("/block_interval_ms", json!(400))];
    for pointer in ["/chain_id", "/group_key", "/validators/2/vote_key", "/validators/2/share_keys/1"] {
        edits.push((pointer, other_genesis.pointer(pointer).unwrap().clone()));
    }
    for (pointer, value) in edits {
        fs::copy(ceremony.get_path("dealer/genesis.json"), &path).unwrap();
        edit_json(&path, pointer, value);
        assert_refused(load_validator(&config_path), "chain_id is not the digest");
    }
    fs::copy(other.get_path("dealer/genesis.json"), &path).unwrap();
    assert_refused(load_validator(&config_path), "the genesis of another chain");
}

#[test]
fn files_saved_on_windows_load() {
    let (ceremony, config_path) = initialize_one();
    let expected = load_validator(&config_path).unwrap();
    for name in ["config.toml", "genesis.json", "vote.key", "transport.key", "share.key"] {
        edit_text(&ceremony.get_path("1").join(name), |text| {
            format!("\u{feff}{}", text.replace('\n', "\r\n"))
        });
    }
    let actual = load_validator(&config_path).unwrap();
    assert_eq!((actual.config, actual.genesis), (expected.config, expected.genesis));
}

#[test]
fn an_error_in_a_key_file_does_not_quote_the_secret() {
    let (ceremony, config_path) = initialize_one();
    let path = ceremony.get_path("1/vote.key");
    let secret = fs::read_to_string(&path).unwrap().split('"').nth(3).unwrap().to_owned();
    fs::write(&path, format!("{secret:?}")).unwrap();
    assert!(!assert_refused(load_validator(&config_path), "not a valid vote key file").contains(&secret));
}

#[test]
fn application_grows_on_the_data_disk_unless_it_has_used_the_key_directory() {
    let ceremony = Ceremony::new();
    let genesis_path = ceremony.get_path("app.json");
    fs::write(&genesis_path, r#"{"chain_id": "test"}"#).unwrap();
    let application = Some(ApplicationGenesisFile::read(&genesis_path).unwrap().build_settings());
    let roster = read_roster(&ceremony.get_entry_paths()).unwrap();
    let (genesis, shares) =
        create_genesis(roster, ChainSettings { application, ..create_settings() }, None).unwrap();
    fs::remove_dir_all(ceremony.get_path("dealer")).unwrap();
    write_dealing(&ceremony.get_path("dealer"), &genesis, shares).unwrap();
    fs::create_dir(ceremony.get_path("1/results")).unwrap();
    for (index, expected_directory) in [(0, "disk-0"), (1, "1")] {
        let options = InitOptions {
            data_dir: Some(ceremony.get_path(&format!("disk-{index}"))),
            application: Some(ApplicationConfig { genesis: genesis_path.clone(), ..Default::default() }),
            ..ceremony.get_init_options(index)
        };
        initialize_validator(&options).unwrap();
        let application =
            NodeConfig::read(&options.directory.join("config.toml")).unwrap().application.unwrap();
        assert_eq!(
            [application.state_dir, application.results_dir],
            ["application", "results"].map(|name| ceremony.get_path(expected_directory).join(name))
        );
    }
}

#[test]
fn init_rewrites_a_lost_configuration_after_the_transport_key_or_the_share_was_replaced() {
    let (ceremony, config_path) = initialize_one();
    let options = InitOptions { share: ceremony.get_path("1/share.key"), ..ceremony.get_init_options(1) };
    for index in [1, 2] {
        fs::copy(ceremony.get_path("0/transport.key"), ceremony.get_path(&format!("{index}/transport.key")))
            .unwrap();
    }
    assert_refused(initialize_validator(&ceremony.get_init_options(2)), "does not match the transport_key");
    fs::remove_file(&config_path).unwrap();
    assert!(!initialize_validator(&options).unwrap().is_first_log_written);

    fs::remove_file(&config_path).unwrap();
    fs::write(ceremony.get_path("1/vote.key.floor"), "").unwrap();
    let follower_options = FollowerOptions {
        directory: options.directory,
        genesis: options.genesis,
        upstreams: vec!["http://127.0.0.1:1".into()],
        is_without_share: false,
        data_dir: None,
        listen_address: None,
        api_address: None,
        application: None,
    };
    assert_refused(initialize_follower(&follower_options), "pass --share, or --without-share");
    fs::remove_file(&options.share).unwrap();
    assert!(initialize_follower(&follower_options).unwrap().vote_key.is_some());
}

#[test]
fn backup_in_the_manual_covers_the_application_genesis() {
    let page = include_str!("../../../../docs/recovery.md");
    let paragraph = page.split("\n\n").find(|paragraph| paragraph.starts_with("Back up")).unwrap();
    assert!(paragraph.contains(&format!("`{}`", tiercert_config::APPLICATION_GENESIS_FILE)));
}
