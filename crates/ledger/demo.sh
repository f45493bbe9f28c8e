#!/usr/bin/env bash
# Starts four validators and a follower that run the ledger, proves one transfer, and has an overdraft refused.
#
# Usage: demo.sh [BINARY_DIRECTORY]
# Without BINARY_DIRECTORY, which holds tiercert and tiercert-ledger, it builds both first.
set -euo pipefail

if [ $# -eq 0 ]; then
  cd "$(dirname "$0")/../.."
  # One build of both would unify their features, and so rebuild the tiercert of `cargo run -p tiercert`.
  cargo build --release -p tiercert
  cargo build --release -p tiercert-ledger
  set -- "${CARGO_TARGET_DIR:-target}/release"
fi
PATH=$(realpath "$1"):$PATH
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$directory"' EXIT
cd "$directory"

alice=$(tiercert-ledger keygen --out alice.key)
bob=$(tiercert-ledger keygen --out bob.key)
tiercert-ledger genesis --account "$alice=1000" > app.json

mkfifo cluster.pipe
tiercert devnet --validators 4 --followers 1 --json --application-genesis app.json \
  --application-command 'tiercert-ledger serve --address {address} --directory {directory}' > cluster.pipe &
exec 3< cluster.pipe
read -r cluster <&3
follower_url=$(grep -o 'http://[^"]*' <<< "${cluster#*\"followers\"}" | sed -n 1p)
chain_id=$(sed -n 's/.*"chain_id": "\([0-9a-f]*\)".*/\1/p' devnet/genesis.json)
connection=(--genesis devnet/genesis.json --endpoint "$follower_url")

sign_transfer() {
  tiercert-ledger transfer --key alice.key --chain-id "$chain_id" --recipient "$bob" "$@"
}

printf '\nAlice has 1000. She pays Bob 600 through the follower, and he verifies her proof offline.\n'
transaction=(--payload "$(sign_transfer --amount 600 --nonce 0)" --expires-at-ms "$(($(date +%s) + 60))000")
tiercert submit "${connection[@]}" "${transaction[@]}" --result --json > proof.json
tiercert verify --genesis devnet/genesis.json "${transaction[@]}" --result proof.json

printf '\nShe tries to pay another 600.\n'
if tiercert submit "${connection[@]}" --payload "$(sign_transfer --amount 600 --nonce 1)" --result; then
  echo 'error: the overdraft succeeded' >&2
  exit 1
fi
printf '\nThe transfer is proved successful, and the overdraft was refused.\n'
