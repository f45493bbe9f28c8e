#!/usr/bin/env bash
# Shows that the simulator can fail. Applies each defect of mutants.tsv (or only those named as arguments)
# to a copy of the sources, and requires that some seed reports a violation: first with all checks, then,
# where the table names a promise, of that promise with the checks of the voting rules turned off.
set -euo pipefail
cd "$(dirname "$0")/../.."
copy="$PWD/target/mutants"
seed_count=${SEED_COUNT:-50000}
thread_count=${THREAD_COUNT:-4}

rm -rf "$copy/crates"
mkdir -p "$copy"
cp -r Cargo.toml Cargo.lock crates "$copy"

# Prints the first line of a violation that matches $1. Further arguments go to the simulator.
find_violation() {
  local pattern=$1 output
  shift
  for ((first = 0; first < seed_count; first += 500)); do
    output=$("$copy/target/simulation/tiercert-sim" --threads "$thread_count" seeds \
      --first "$first" --count 500 --max-failures 50 "$@" 2>/dev/null || true)
    grep -m1 -E "^seed [0-9]+: ($pattern) violated" <<<"$output" && return
  done
  echo "SURVIVED $seed_count seeds"
  return 1
}

status=0
while IFS=$'\t' read -r name file original replacement promise; do
  [[ $name == \#* || ($# -gt 0 && " $* " != *" $name "*) ]] && continue
  source_text=$(<"crates/$file")
  [[ $source_text == *"$original"* ]] || { echo "$name: crates/$file lacks: $original" >&2; exit 2; }
  printf '%s\n' "${source_text/"$original"/"$replacement"}" >"$copy/crates/$file"
  (cd "$copy" && RUSTFLAGS=-Awarnings cargo build --quiet --profile simulation -p tiercert-sim --target-dir target)
  echo "$name"
  printf '  all checks:    '
  find_violation 'P[1-5]|Validity|VotingRules' || status=1
  if [[ $promise != - ]]; then
    printf '  promises only: '
    find_violation "$promise" --promises-only || status=1
  fi
  cp "crates/$file" "$copy/crates/$file"
done <crates/sim/mutants.tsv
exit $status
