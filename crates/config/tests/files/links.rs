use std::{
    fs,
    os::unix::{fs::symlink, net::UnixListener},
};

use tiercert_config::{change_address, replace_json};

use crate::setup::initialize_one;

#[test]
fn a_replacement_edits_the_target_of_a_symbolic_link() {
    let (ceremony, config_path) = initialize_one();
    let names = ["genesis.json", "config.toml"];
    for name in names {
        let link_path = config_path.with_file_name(name);
        fs::rename(&link_path, ceremony.get_path(name)).unwrap();
        symlink(format!("../{name}"), link_path).unwrap();
    }
    change_address(&config_path, None, 1, "new:24999", None).unwrap();
    for name in names {
        assert!(config_path.with_file_name(name).is_symlink());
        assert!(fs::read_to_string(ceremony.get_path(name)).unwrap().contains(":24999"));
    }
}

#[test]
fn a_replacement_refuses_a_link_to_no_regular_file() {
    let directory = tempfile::tempdir().unwrap();
    UnixListener::bind(directory.path().join("socket")).unwrap();
    for target in ["missing", "socket"] {
        let link_path = directory.path().join(format!("{target}-link"));
        symlink(target, &link_path).unwrap();
        let message = replace_json(&link_path, &1).unwrap_err().to_string();
        assert!(message.contains("symbolic link"), "{message}");
        assert!(link_path.is_symlink() && !link_path.is_file());
    }
}
