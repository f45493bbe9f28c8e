#!/usr/bin/env bash
# Doubles a local cluster from 4 to 8 validators, while a wallet sends payments and verifies their proofs.
#
# Usage: double.sh [TIERCERT]
# Without TIERCERT, the path of the executable, it builds that first.
set -euo pipefail

if [ $# -eq 0 ]; then
  cd "$(dirname "$0")/../.."
  cargo build --release -p tiercert
  set -- "${CARGO_TARGET_DIR:-target}/release/tiercert"
fi
tiercert=$(realpath "$1")
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"

read_field() {
  grep -o "\"$1\":[0-9]*" "$2" | sed -n '1s/.*://p'
}

# The wallet knows only the genesis and the four original validators. It stops after three proofs of epoch 1.
run_wallet() {
  local number=0 later_count=0 endpoints
  endpoints=$(grep -o 'http://[^"]*' devnet/cluster.json | sed -n '1,4s/^/--endpoint=/p')
  while ((later_count < 3)); do
    number=$((number + 1))
    "$tiercert" submit --genesis devnet/genesis.json $endpoints --text "payment $number" --json \
      > "proof-$number.json" 2> wallet.log || { cat wallet.log >&2; exit 1; }
    "$tiercert" verify --genesis devnet/genesis.json "proof-$number.json" > /dev/null
    grep -o '"finality":{"header":{[^}]*' "proof-$number.json" > header.txt
    echo "wallet: payment $number is final at height $(read_field height header.txt) in epoch $(read_field epoch header.txt)"
    later_count=$((later_count + $(read_field epoch header.txt)))
  done
}

mkfifo cluster.pipe
"$tiercert" devnet --validators 4 --joiners 4 --json > cluster.pipe 2> devnet.log &
exec 3< cluster.pipe
read -r _ <&3 || { cat devnet.log >&2; exit 1; }
echo 'Four validators run, and four joiners follow them.'
run_wallet &
wallet_pid=$!
sleep 2

printf '\nThe change lists all eight, and three of the four operators approve it.\n'
"$tiercert" epoch propose --cluster devnet --roster devnet/validators/*/roster-entry.toml --out change.json
for index in 0 1 2; do
  "$tiercert" epoch approve change.json --config "devnet/validators/$index/config.toml" > /dev/null 2> approve.log ||
    { cat approve.log >&2; exit 1; }
done
wait "$wallet_pid"

"$tiercert" verify --genesis devnet/genesis.json proof-1.json > /dev/null
printf '\nEight validators now sign under the same group key, and the first proof still verifies.\n'
