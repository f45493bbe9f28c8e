use std::{
    fs,
    io::Write,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
};

use tiercert_config::{
    FollowerOptions, change_address, initialize_follower, initialize_validator, load_validator,
};
use tiercert_types::Epoch;

use crate::{assert_refused, edit_text, setup::initialize_one};

#[test]
fn the_listener_follows_the_own_address_and_the_rest_of_the_file_stays() {
    let (_ceremony, config_path) = initialize_one();
    edit_text(&config_path, |text| text.replace("[::]:9000", "0.0.0.0:9000") + "# A comment.\n");
    let original = fs::read_to_string(&config_path).unwrap();
    for (index, address, expected) in [
        (2, "other.example:9001", "0.0.0.0:9000"),
        (1, "[2001:db8::1]:9002", "[::]:9002"),
        (1, "192.0.2.1:9003", "0.0.0.0:9003"),
        (1, "own.example:9004", "[::]:9004"),
    ] {
        change_address(&config_path, None, index, address, None).unwrap();
        assert_eq!(load_validator(&config_path).unwrap().genesis.validators[index as usize].address, address);
        assert_eq!(fs::read_to_string(&config_path).unwrap(), original.replace("0.0.0.0:9000", expected));
    }
}

#[test]
fn a_change_keeps_the_mode_of_each_file() {
    let (ceremony, config_path) = initialize_one();
    let files = [(config_path.clone(), 0o600), (ceremony.get_path("1/genesis.json"), 0o666)];
    files
        .iter()
        .for_each(|(path, mode)| fs::set_permissions(path, fs::Permissions::from_mode(*mode)).unwrap());
    change_address(&config_path, None, 1, "new:1", None).unwrap();
    files.iter().for_each(|(path, mode)| assert_eq!(path.metadata().unwrap().mode() & 0o777, *mode));
}

#[test]
fn a_refused_change_writes_nothing() {
    let (ceremony, config_path) = initialize_one();
    edit_text(&config_path, |text| text.replace("[::]:9000", "10.0.0.1:9000"));
    let read_files =
        || ["1/config.toml", "1/genesis.json"].map(|name| fs::read(ceremony.get_path(name)).unwrap());
    let (original, listener) = (read_files(), "10.0.0.2:8600".parse().ok());
    for (index, address, listen_address, expected) in [
        (4, "new:1", None, "index is 4, but must be from 0 to 3"),
        (2, "new", None, "HOST:PORT"),
        (2, "host-3:9000", None, "2 and 3 have the same address"),
        (2, "new:1", listener, "this is validator 1"),
        (1, "new:1", None, "pass --listen-address"),
        (1, "new:1", "0.0.0.0:8600".parse().ok(), "both use port 8600"),
    ] {
        assert_refused(change_address(&config_path, None, index, address, listen_address), expected);
    }
    assert!(read_files() == original);
    assert_eq!(change_address(&config_path, None, 1, "new:1", listener).unwrap().listen_address, listener);
}

#[test]
fn files_that_root_replaces_keep_their_owner() {
    const SERVICE_USER: u32 = 54_321;
    let (ceremony, config_path) = initialize_one();
    let paths = ["1/genesis.json", "1/share.key"].map(|name| ceremony.get_path(name));
    if paths.iter().any(|path| chown(path, Some(SERVICE_USER), None).is_err()) {
        // The test runner would hide the output of `eprintln!`.
        return std::io::stderr().write_all(b"skipped: only root can change an owner\n").unwrap();
    }
    fs::remove_file(&config_path).unwrap();
    initialize_validator(&ceremony.get_init_options(1)).unwrap();
    change_address(&config_path, None, 2, "new:1", None).unwrap();
    assert_eq!(paths.map(|path| path.metadata().unwrap().uid()), [SERVICE_USER; 2]);
}

#[test]
fn the_new_file_of_corrections_is_as_readable_as_the_genesis() {
    let (ceremony, config_path) = initialize_one();
    fs::set_permissions(ceremony.get_path("1/genesis.json"), fs::Permissions::from_mode(0o666)).unwrap();
    change_address(&config_path, None, 2, "new:1", None).unwrap();
    assert_eq!(ceremony.get_path("1/genesis.json.addresses").metadata().unwrap().mode() & 0o777, 0o666);
}

#[test]
fn a_validator_without_a_log_needs_the_epoch_and_one_without_a_share_moves_its_listener() {
    let (ceremony, config_path) = initialize_one();
    fs::remove_dir_all(ceremony.get_path("1/data")).unwrap();
    assert_refused(change_address(&config_path, None, 1, "new:1", None), "it has no log");
    assert_refused(change_address(&config_path, Some(Epoch(1)), 1, "new:1", None), "but --epoch is 1");
    change_address(&config_path, Some(Epoch::ZERO), 1, "new:1", None).unwrap();

    let options = FollowerOptions {
        directory: ceremony.get_path("2"),
        genesis: ceremony.get_path("dealer/genesis.json"),
        upstreams: vec!["http://host".into()],
        is_without_share: true,
        data_dir: None,
        listen_address: None,
        api_address: None,
        application: None,
    };
    initialize_follower(&options).unwrap();
    let change = change_address(&ceremony.get_path("2/config.toml"), None, 2, "new:2", None).unwrap();
    assert_eq!(change.listen_address, "[::]:2".parse().ok());
}

#[test]
fn a_moved_validator_keeps_its_initial_host() {
    let (_ceremony, config_path) = initialize_one();
    for (address, expected) in [("first:1", Some("host-2")), ("second:1", Some("host-2")), ("host-2:1", None)]
    {
        change_address(&config_path, None, 2, address, None).unwrap();
        let genesis = load_validator(&config_path).unwrap().genesis;
        assert_eq!(genesis.validators[2].initial_host.as_deref(), expected);
    }
}
