#!/usr/bin/env bash
# Shows that the conformance test can fail. Applies each defect of voter-mutants.tsv (or only those named as
# arguments) to a copy of the real voter, and requires the test to report a difference from the model.
set -euo pipefail
cd "$(dirname "$0")/../.."
copy="$PWD/target/voter-mutants"
export RUSTFLAGS=-Awarnings CARGO_PROFILE_DEV_DEBUG=false

rm -rf "$copy/crates"
mkdir -p "$copy"
cp -r Cargo.toml Cargo.lock crates "$copy"
# The test needs only the models, so no mutant rebuilds the protocol and the simulator.
echo 'pub mod model;' >"$copy/crates/sim/src/lib.rs"
rm "$copy/crates/sim/src/main.rs"
sed -i -E '/^tiercert-/{/^tiercert-(consensus|types)/!d}' "$copy/crates/sim/Cargo.toml"

run_test() {
  (cd "$copy" && cargo test --quiet -p tiercert-sim --target-dir target --test model \
    --config profile.dev.package.tiercert-sim.opt-level=1 -- real_voter_makes_the_decisions_of_the_model)
}

run_test
status=0
while IFS=$'\t' read -r name file original replacement; do
  [[ $# -gt 0 && " $* " != *" $name "* ]] && continue
  source_text=$(<"crates/$file")
  printf '%s\n' "${source_text/"$original"/"$replacement"}" >"$copy/crates/$file"
  if output=$(run_test 2>&1) || ! trace=$(grep -oP 'counterexample: Some\(\("[^"]*", \K\[.*?\]' <<<"$output"); then
    printf '%s: NO DIFFERENCE REPORTED\n%s\n' "$name" "$output"
    status=1
  else
    echo "$name: $trace"
  fi
  cp "crates/$file" "$copy/crates/$file"
done < <(tail -n +2 crates/sim/voter-mutants.tsv)
exit $status
