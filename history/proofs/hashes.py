"""The hashes of docs/encodings.md and docs/applications.md. Arguments and results are hex, as in the API."""

import hashlib
import struct
from collections.abc import Sequence

from history.record import Json


def hash_parts(*parts: bytes | str) -> str:
    """Returns the SHA-256 of the concatenation. A `str` part is hex."""
    return hashlib.sha256(
        b"".join(bytes.fromhex(part) if isinstance(part, str) else part for part in parts)
    ).hexdigest()


def compute_chain_id(genesis: Json) -> str:
    digests = (
        hash_parts(
            hash_parts(entry["region"].encode()), entry["vote_key"], entry["transport_key"], *entry["share_keys"]
        )
        for entry in genesis["validators"]
    )
    names = ("version", "genesis_time_ms", "block_interval_ms", "threshold", "share_width", "development")
    numbers = struct.pack(">6Q", *(genesis.get(name, 0) for name in names))
    chain_id = hash_parts(b"tiercert/v1/genesis", numbers, genesis["group_key"], *digests)
    chain_id = hash_parts(b"tiercert/v1/application", chain_id, genesis["application"]["genesis_hash"])
    return hash_parts(b"tiercert/v1/retention", chain_id, struct.pack(">Q", genesis["retain_blocks"]))


def compute_transaction_id(transaction: Json) -> str:
    expiry = struct.pack(">Q", transaction["expires_at_ms"])
    return hash_parts(b"tiercert/v1/transaction", expiry, transaction["payload"])


def compute_block_hash(header: Json) -> str:
    names = ("epoch", "height", "view", "slot", "proposer", "transaction_count")
    numbers = struct.pack(">QQQQII", *(header[name] for name in names))
    hashes = (header["parent_hash"], header["transactions_root"], header["metadata_hash"])
    return hash_parts(b"tiercert/v1/block", numbers, *hashes)


def compute_next_epoch_hash(proof: Json) -> str:
    epoch, keys_hash = struct.pack(">Q", proof["epoch"]), hash_parts(*proof["vote_keys"])
    return hash_parts(b"tiercert/v1/epoch", epoch, proof["group_key"], keys_hash, proof["validator_data_hash"])


def compute_metadata_hash(fields: Json, next_epoch_hash: str) -> str:
    return hash_parts(b"tiercert/v1/metadata", fields["protocol_hash"], next_epoch_hash, *fields["execution_hashes"])


def compute_result_hash(result: Json) -> str:
    numbers = struct.pack(">Iqq", result["code"], int(result["gas_wanted"]), int(result["gas_used"]))
    return hash_parts(b"tiercert/v1/result", result["id"], numbers, hash_parts(result["data"]))


def compute_execution_hash(execution: Json) -> str:
    numbers = struct.pack(">QQI", execution["app_height"], execution["height"], execution["transaction_count"])
    return hash_parts(b"tiercert/v1/execution", numbers, execution["results_root"], hash_parts(execution["app_hash"]))


def compute_split_index(leaf_count: int) -> int:
    return 1 << ((leaf_count - 1).bit_length() - 1)


def compute_merkle_root(leaves: Sequence[str]) -> str:
    if len(leaves) <= 1:
        return hash_parts(b"\0", leaves[0]) if leaves else hash_parts()
    split_index = compute_split_index(len(leaves))
    return hash_parts(b"\1", compute_merkle_root(leaves[:split_index]), compute_merkle_root(leaves[split_index:]))


def fold_audit_path(leaf: str, index: int, leaf_count: int, path: Sequence[str]) -> str | None:
    """Returns the root of an RFC 6962 audit path, or None if `path` does not fit `index` and `leaf_count`."""
    if not 0 <= index < leaf_count or (leaf_count == 1) != (not path):
        return None
    if leaf_count == 1:
        return hash_parts(b"\0", leaf)
    split_index = compute_split_index(leaf_count)
    if index < split_index:
        left = fold_audit_path(leaf, index, split_index, path[:-1])
        return left and hash_parts(b"\1", left, path[-1])
    right = fold_audit_path(leaf, index - split_index, leaf_count - split_index, path[:-1])
    return right and hash_parts(b"\1", path[-1], right)
