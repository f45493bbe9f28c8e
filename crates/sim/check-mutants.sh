#!/usr/bin/env bash
# Shows that the simulator can fail. Applies each defect of mutants.tsv (or only those named as arguments) to a
# copy of the sources, and requires that some random seed violates the named property. Where the table also names
# a promise, some seed must break that with the checks of the rules turned off. Rows of one name form one defect.
# The seeds with Byzantine validators have one epoch, so a defect of the handover names the tests that must fail instead.
# So does a defect that few seeds reach.
# FAILURE_COUNT above 1 continues each search to that many failing seeds, which estimates their rate.
set -euo pipefail
cd "$(dirname "$0")/../.."
table=crates/sim/mutants.tsv
copy=$(realpath -m "${CARGO_TARGET_DIR:-target}/mutants")
seed_count=${SEED_COUNT:-50000}
failure_count=${FAILURE_COUNT:-1}
thread_count=${THREAD_COUNT:-4}
export RUSTFLAGS=-Awarnings CARGO_PROFILE_SIMULATION_LTO=off CARGO_PROFILE_SIMULATION_INCREMENTAL=true

# Prints the first violation of the property $1, and the seed counts. Further arguments go to the simulator.
find_violation() {
  local output
  output=$("$copy/target/simulation/tiercert-sim" --threads "$thread_count" seeds \
    --count "$seed_count" --max-failures "$failure_count" --only "$@" 2>/dev/null || true)
  grep -m1 -E '^seed [0-9]+: ' <<<"$output" || { echo "SURVIVED $seed_count seeds" && return 1; }
  echo "                 $(tail -n 1 <<<"$output" | cut -d : -f 1)"
}

# Prints the first test of the target $1 that matches the filter $2 and fails.
find_failed_test() {
  local output
  output=$(cd "$copy" && cargo test --target-dir target --workspace --test "$1" -- --test-threads "$thread_count" "$2" 2>&1 || true)
  grep -m1 -E '^test .* FAILED$' <<<"$output" || { echo "SURVIVED: $(tail -n 2 <<<"$output")" && return 1; }
}

rm -rf "$copy/crates"
mkdir -p "$copy"
cp -r Cargo.toml Cargo.lock crates docs scenarios "$copy"
status=0
while IFS=$'\t' read -r name property promise; do
  [[ $# -gt 0 && " $* " != *" $name "* ]] && continue
  edited_files=()
  while IFS=$'\t' read -r _ _ _ file original replacement; do
    source_text=$(<"$copy/crates/$file")
    [[ $source_text == *"$original"* ]] || { echo "$name: crates/$file lacks: $original" >&2 && exit 2; }
    printf '%s\n' "${source_text/"$original"/"$replacement"}" >"$copy/crates/$file"
    edited_files+=("$file")
  done < <(grep "^$name"$'\t' "$table")
  echo "$name"
  if read -r kind target filter <<<"$property" && [[ $kind == test ]]; then
    printf '  '
    find_failed_test "$target" "$filter" || status=1
  elif (cd "$copy" && cargo build --quiet --profile simulation -p tiercert-sim --target-dir target); then
    printf '  all checks:    '
    find_violation "$property" || status=1
    if [[ $promise != - ]]; then
      printf '  promises only: '
      find_violation "$promise" --promises-only || status=1
    fi
  else
    echo "  DOES NOT COMPILE" && status=1
  fi
  for file in "${edited_files[@]}"; do
    cp "crates/$file" "$copy/crates/$file"
  done
done < <(tail -n +2 "$table" | cut -f 1-3 | uniq)
exit $status
