//! Keeps the table of `check-mutants.sh` in step with the sources that it patches.

#[test]
fn every_mutant_matches_its_source_exactly_once() {
    for line in include_str!("../../mutants.tsv").lines().skip(1) {
        let [name, _, file, original, _] = Vec::from_iter(line.split('\t')).try_into().unwrap();
        let source = std::fs::read_to_string(format!("{}/../{file}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        assert_eq!(source.matches(original).count(), 1, "update mutant {name} in crates/dkg/mutants.tsv");
    }
}
