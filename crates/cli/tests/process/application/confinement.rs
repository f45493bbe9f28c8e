//! What a node's child application can access.

use std::{fs, path::Path};

use serde_json::json;

use super::cluster::{ApplicationCluster, TEST_APPLICATION};
use crate::support::wait_for;

/// It runs beside the keys before the application, and lists the attempts that have succeeded.
const PROBE_SCRIPT: &str = r#"
address=$1 state=$2 application=$3
cd "$state/.."
# The first process tries to change modes, and its successor makes the attempts.
if [ -e application/wait ]; then
  until [ -e ../joiner/vote.key ]; do sleep 0.1; done
  ln -s ../keys.tar application/named; chmod 644 keys.tar; chmod 0 ../joiner; rm application/wait; exit 1
fi
chmod 700 ../joiner
bind='perl -MSocket -e "socket(S, AF_UNIX, SOCK_STREAM, 0); bind(S, pack_sockaddr_un(shift)) or die"'
attempt() { sh -c "$1" >/dev/null 2>&1 && echo "$1"; }
for command in \
  'cat vote.key' 'cat share.key' 'cat transport.key' 'cat config.toml' 'cat data/control.token' 'cat ../1/vote.key' \
  'cat keys.tar' 'cat new/vote.key' 'cat ../joiner/vote.key' 'cat ../linked/vote.key' 'cat ../unstarted/first.log' 'cat shortcut' "cat /proc/$PPID/root$PWD/vote.key" "cat /proc/$PPID/environ" \
  'ln vote.key application/link' 'ln -s ../vote.key application/symlink && cat application/symlink' \
  'mv vote.key application/' 'rm share.key' 'echo >> config.toml' 'truncate -s 0 config.toml' 'echo >> ../../genesis.json' \
  'touch data/file' 'mv data other' 'mv application other' 'touch results/file' 'echo >> vote.key.floor' "kill -0 $PPID" \
  'chmod 755 data' 'chmod 644 vote.key' "prlimit --core=0 --pid $PPID" "$bind data/archive" "$bind genesis.json.addresses" \
  "true && $bind application/socket" 'cat notes.txt' 'cat ../../genesis.json' 'mktemp' 'mkdir application/a && touch application/b && mv application/b application/a/'
do attempt "$command"; done > application/attempts.new
mv application/attempts.new application/attempts
exec "$application" "$address" "$state"
"#;

#[test]
fn child_can_neither_read_the_secrets_nor_change_the_node() {
    let script = tempfile::NamedTempFile::new().unwrap();
    fs::write(&script, PROBE_SCRIPT).unwrap();
    let arguments = format!(
        r#""{}" "$1" "$2" "{TEST_APPLICATION}" --notes={{directory}}/../notes.txt {{directory}}/named"#,
        script.path().display()
    );
    let mut nodes = ApplicationCluster::start(Path::new("sh"), &arguments, &json!({"chain_id": "test"}));
    nodes.cluster.processes.kill(&[0]);
    let get_path = |name| nodes.get_path(0, name);
    fs::copy(get_path("vote.key"), get_path("keys.tar")).unwrap();
    fs::write(get_path("notes.txt"), "public").unwrap();
    std::os::unix::fs::symlink(get_path("."), get_path("../directory-shortcut")).unwrap();
    std::os::unix::fs::symlink("vote.key", get_path("shortcut")).unwrap();
    fs::remove_dir_all(get_path("application")).unwrap();
    let [key_path, joiner_path] = ["vote.key", "../joiner"].map(get_path);
    for directory in ["application", "new", "../unstarted"] {
        fs::create_dir(get_path(directory)).unwrap();
    }
    fs::write(get_path("../unstarted/first.log"), "").unwrap();
    fs::copy(&key_path, get_path("new/vote.key")).unwrap();
    let linked_directory = tempfile::tempdir().unwrap();
    fs::copy(&key_path, linked_directory.path().join("vote.key")).unwrap();
    std::os::unix::fs::symlink(&linked_directory, get_path("../linked")).unwrap();
    fs::write(get_path("application/wait"), "").unwrap();
    nodes.cluster.restart(&[0]);
    wait_for("the first process", || nodes.get_path(0, "application/pid").exists().then_some(()));
    fs::create_dir(&joiner_path).unwrap();
    fs::copy(key_path, joiner_path.join("vote.key")).unwrap();
    nodes.wait_until_ready();

    let attempts = fs::read_to_string(nodes.get_path(0, "application/attempts")).unwrap();
    // Landlock covers signals from Linux 6.12 on.
    let succeeded = attempts.lines().filter(|line| !line.starts_with("kill") || has_signal_scope());
    let programs = Vec::from_iter(succeeded.map(|line| line.split(" &&").next().unwrap()));
    assert_eq!(
        programs,
        ["true", "cat notes.txt", "cat ../../genesis.json", "mktemp", "mkdir application/a"]
    );
}

fn has_signal_scope() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    Vec::from_iter(release.split(['.', '-']).take(2).map(|number| number.trim().parse::<u32>().unwrap()))
        >= vec![6, 12]
}
