use std::fs::{self, File};

use tiercert_config::{load_validator, read_genesis, read_roster, read_text};

use crate::{Ceremony, assert_refused, setup::initialize_one};

#[test]
fn each_file_of_a_validator_has_a_size_limit() {
    for (name, max_bytes) in [
        ("config.toml", 4 << 20),
        ("genesis.json", 64 << 20),
        ("vote.key", 256 << 10),
        ("transport.key", 256 << 10),
        ("share.key", 256 << 10),
    ] {
        let (_ceremony, config_path) = initialize_one();
        File::create(config_path.with_file_name(name)).unwrap().set_len(max_bytes + 1).unwrap();
        let expected = format!("{name}: the file exceeds the limit of {max_bytes} bytes");
        assert_refused(load_validator(&config_path), &expected);
    }
}

#[test]
fn a_file_of_exactly_the_limit_is_read() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "text").unwrap();
    assert_eq!(read_text(file.path(), 4).unwrap(), "text");
    assert_refused(read_text(file.path(), 3), "exceeds the limit of 3 bytes");
}

#[test]
fn the_largest_valid_roster_is_within_the_limits() {
    let ceremony = Ceremony::new();
    let entry = fs::read_to_string(&ceremony.get_entry_paths()[0])
        .unwrap()
        .replace("host-0:9000", &format!("{}a:65535", "a.".repeat(126)))
        .replace("\"a\"", &format!("{:?}", "r".repeat(64)));
    let path = ceremony.get_path("roster.toml");
    fs::write(&path, format!("# An operator.\n{entry}\n").replace('\n', "\r\n").repeat(4000)).unwrap();
    assert_eq!(read_roster(&[path]).unwrap().len(), 4000);
}

#[test]
fn an_error_quotes_a_bounded_part_of_the_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, format!("{{\"version\": \"{}\"}}", "\u{e9}".repeat(100_000))).unwrap();
    assert!(assert_refused(read_genesis(file.path()), "expected u32").len() < 1200);
}

/// Address 0 of a process is unmapped, so this read fails with EIO.
#[test]
fn a_read_error_of_the_disk_is_not_bad_input() {
    let error = read_text("/proc/self/mem".as_ref(), 1).unwrap_err();
    assert!(error.to_string().contains("os error 5") && !error.is_bad_input(), "{error}");
}
