//! Root runs commands in the directories of the service's user, who must not gain root's right to write.

use std::{
    fs,
    io::Write,
    os::unix::fs::{MetadataExt, lchown, symlink},
};

use crate::support::Workspace;

const SERVICE_USER: u32 = 54_321;
const ROOT_CONTENT: &str = "[]";
const INIT_ARGUMENTS: &str = "init --dir 0 --genesis dealer/genesis.json --share dealer/shares/share-0.key";

/// Returns a workspace with the keys of four validators, a dealing and the file `root.json`, unless this is not root.
fn create_workspace() -> Option<Workspace> {
    if !rustix::process::geteuid().is_root() {
        // The test runner would hide the output of `eprintln!`.
        std::io::stderr().write_all(b"skipped: only root can change an owner\n").unwrap();
        return None;
    }
    let workspace = Workspace::new();
    // Where root lacks CAP_DAC_READ_SEARCH, as in a container, the service's user must be able to enter it.
    fs::set_permissions(workspace.get_path(""), std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let roster = String::from_iter((0..4).map(|index| {
        workspace.run(&format!("keygen --dir {index} --region a --address host-{index}:1"));
        format!(" {index}/roster-entry.toml")
    }));
    workspace.run(&format!("genesis --out dealer --roster{roster}"));
    fs::write(workspace.get_path("root.json"), ROOT_CONTENT).unwrap();
    Some(workspace)
}

fn give_to_service(workspace: &Workspace, name: &str) {
    let path = workspace.get_path(name);
    lchown(&path, Some(SERVICE_USER), Some(SERVICE_USER)).unwrap();
    for entry in fs::read_dir(&path).into_iter().flatten() {
        give_to_service(workspace, &format!("{name}/{}", entry.unwrap().file_name().display()));
    }
}

fn plant_link(workspace: &Workspace, name: &str) {
    let _ = fs::remove_file(workspace.get_path(name));
    symlink(workspace.get_path("root.json"), workspace.get_path(name)).unwrap();
    give_to_service(workspace, name);
}

#[track_caller]
fn assert_refused(workspace: &Workspace, arguments: &str, expected_message: &str) {
    workspace.spawn(arguments).assert_exit(1, expected_message);
    assert_eq!(fs::read_to_string(workspace.get_path("root.json")).unwrap(), ROOT_CONTENT);
}

#[test]
fn root_writes_in_the_directory_of_the_service_with_its_rights() {
    let Some(workspace) = create_workspace() else { return };
    workspace.run(INIT_ARGUMENTS);
    give_to_service(&workspace, "0");
    let keygen_arguments = "keygen --keep-keys --dir 0 --region a --address host-0:2";
    fs::remove_file(workspace.get_path("0/roster-entry.toml")).unwrap();
    workspace.run(keygen_arguments);
    assert_eq!(workspace.get_path("0/roster-entry.toml").metadata().unwrap().uid(), SERVICE_USER);
    plant_link(&workspace, "0/roster-entry.toml");
    assert_refused(&workspace, keygen_arguments, "Permission denied");

    // The configuration needs no link to name a file of root.
    let genesis = fs::read(workspace.get_path("dealer/genesis.json")).unwrap();
    let config_path = workspace.get_path("0/config.toml");
    let config =
        fs::read_to_string(&config_path).unwrap().replace("\"genesis.json", "\"../dealer/genesis.json");
    fs::write(config_path, config).unwrap();
    assert_refused(
        &workspace,
        "set-address --config 0/config.toml --index 1 --address new:1",
        "Permission denied",
    );
    assert_eq!(fs::read(workspace.get_path("dealer/genesis.json")).unwrap(), genesis);
}

#[test]
fn root_runs_a_node_as_the_owner_of_its_data_directory_unless_the_log_is_its_own() {
    let Some(workspace) = create_workspace() else { return };
    workspace.run(&format!("{INIT_ARGUMENTS} --data-dir data"));
    lchown(workspace.get_path("0"), Some(SERVICE_USER), None).unwrap();
    workspace.run("set-address --config 0/config.toml --index 1 --address new:1");
    assert_eq!(workspace.get_path("0/genesis.json").metadata().unwrap().uid(), 0);

    lchown(workspace.get_path("0"), Some(0), None).unwrap();
    give_to_service(&workspace, "data");
    plant_link(&workspace, "data/heights.index");
    fs::write(workspace.get_path("data/output.log"), "").unwrap();
    assert_refused(&workspace, "node --config 0/config.toml", "Permission denied");
}

#[test]
fn root_follows_no_link_of_the_service_outside_its_key_directory() {
    let Some(workspace) = create_workspace() else { return };
    plant_link(&workspace, "0/roster-entry.toml");
    assert_refused(
        &workspace,
        "keygen --keep-keys --dir 0 --region a --address host-0:2",
        "belongs to user 54321",
    );
    fs::create_dir(workspace.get_path("data")).unwrap();
    plant_link(&workspace, "data/first.tmp");
    give_to_service(&workspace, "data");
    assert_refused(&workspace, &format!("{INIT_ARGUMENTS} --data-dir data"), "first.tmp");
}
