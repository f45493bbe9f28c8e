//! Keeps the table of `check-mutants.sh` in step with the sources that it patches.

use std::{fs, path::Path};

#[test]
fn every_mutant_matches_its_source_exactly_once() {
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    for line in include_str!("../mutants.tsv").lines().skip(1) {
        let [name, _, _, file, original, _] = line.split('\t').collect::<Vec<_>>()[..] else {
            panic!("expected 6 fields: {line}");
        };
        let match_count = fs::read_to_string(crates_directory.join(file)).unwrap().matches(original).count();
        assert_eq!(
            match_count, 1,
            "update mutant {name} in crates/sim/mutants.tsv: {file} must contain {original:?} once"
        );
    }
}
