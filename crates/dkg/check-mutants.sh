#!/usr/bin/env bash
# Shows that the ceremony's tests can fail. Applies each defect of mutants.tsv (or only those named as arguments) to a
# copy of the sources, and requires the named test to fail.
set -euo pipefail
cd "$(dirname "$0")/../.."
copy=$(realpath -m "${CARGO_TARGET_DIR:-target}/ceremony-mutants")
export RUSTFLAGS=-Awarnings CARGO_PROFILE_DEV_DEBUG=false

run_tests() {
  (cd "$copy" && cargo test -p tiercert-crypto -p tiercert-dkg --lib --test ceremony --target-dir target -- "$@" 2>&1)
}

rm -rf "$copy/crates"
mkdir -p "$copy"
cp -r Cargo.toml Cargo.lock crates "$copy"
mapfile -t test_names < <(tail -n +2 crates/dkg/mutants.tsv | cut -f 2)
output=$(run_tests "${test_names[@]}") || { echo "$output" && exit 2; }
status=0
while IFS=$'\t' read -r name test_name file original replacement; do
  [[ $# -gt 0 && " $* " != *" $name "* ]] && continue
  source_text=$(<"$copy/crates/$file")
  printf '%s\n' "${source_text/"$original"/"$replacement"}" >"$copy/crates/$file"
  output=$(run_tests "$test_name") || true
  if grep -q "^test .*$test_name.* FAILED" <<<"$output"; then
    echo "$name: detected"
  else
    printf '%s: NOT DETECTED\n%s\n' "$name" "$output"
    status=1
  fi
  printf '%s\n' "$source_text" >"$copy/crates/$file"
done < <(tail -n +2 "$copy/crates/dkg/mutants.tsv")
exit $status
