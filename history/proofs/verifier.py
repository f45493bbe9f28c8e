"""Verifies finality objects and handovers from the genesis alone, with arkworks."""

import math
import struct
from dataclasses import dataclass
from functools import cache

from py_arkworks_bls12381 import GT, G1Point, G2Point

from history.proofs.hashes import compute_block_hash, compute_metadata_hash, compute_next_epoch_hash
from history.record import LEVELS, Json

VOTE_DOMAIN = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
GROUP_DOMAIN = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"


class InvalidProofError(Exception):
    pass


def require(condition: bool, message: str) -> None:
    if not condition:
        raise InvalidProofError(message)


@cache
def decode_public_key(key: str) -> G2Point:
    return G2Point.from_compressed_bytes(bytes.fromhex(key))


@cache
def is_valid_signature(signature: str, keys: tuple[str, ...], message: bytes, domain: bytes) -> bool:
    try:
        point = G1Point.from_compressed_bytes(bytes.fromhex(signature))
    except ValueError:
        return False
    key_sum = sum(map(decode_public_key, keys[1:]), decode_public_key(keys[0]))
    message_point = G1Point.hash_to_curve(message, domain)
    return bool(point != G1Point.identity() and GT.pairing_check([-point, message_point], [G2Point(), key_sum]))


@dataclass
class Epoch:
    group_key: str
    vote_keys: list[str]
    previous_last_height: int
    last_height: float = math.inf

    @property
    def fault_bound(self) -> int:
        return (len(self.vote_keys) - 1) // 3

    @property
    def threshold(self) -> int:
        return len(self.vote_keys) - self.fault_bound

    def select_keys(self, bitmap: str, min_count: int) -> tuple[str, ...]:
        raw, count = bytes.fromhex(bitmap), len(self.vote_keys)
        bits = int.from_bytes(raw, "little")
        require(len(raw) == (count + 7) // 8 and bits >> count == 0, f"bitmap {bitmap} does not fit {count} validators")
        require(bits.bit_count() >= min_count, f"bitmap {bitmap} has fewer than {min_count} members")
        return tuple(key for index, key in enumerate(self.vote_keys) if bits >> index & 1)


class Verifier:
    def __init__(self, genesis: Json) -> None:
        self.chain_id = bytes.fromhex(genesis["chain_id"])
        self.epochs = [Epoch(genesis["group_key"], [entry["vote_key"] for entry in genesis["validators"]], 0)]

    def get_epoch(self, number: int) -> Epoch:
        require(number < len(self.epochs), f"no valid handover leads to epoch {number}")
        return self.epochs[number]

    def verify_handover(self, proof: Json) -> None:
        """Verifies a response of `GET /v1/epochs/{epoch}`, and installs its epoch if that is the next one."""
        header = proof["finality"]["header"]
        require(proof["epoch"] == header["epoch"] + 1, "the last block is not of the previous epoch")
        self.verify_finality(proof["finality"], "full")
        metadata_hash = compute_metadata_hash(proof["handover"], compute_next_epoch_hash(proof))
        require(metadata_hash == header["metadata_hash"], "metadata_hash does not commit to the next epoch")
        if proof["epoch"] == len(self.epochs):
            self.epochs[-1].last_height = header["height"]
            self.epochs.append(Epoch(proof["group_key"], proof["vote_keys"], header["height"]))
        require(self.epochs[header["epoch"]].last_height == header["height"], "the epoch has a second last block")

    def verify_finality(self, finality: Json, level: str) -> None:
        """Verifies every part that is present, and requires the parts up to `level`."""
        header, height = finality["header"], finality["header"]["height"]
        parts = tuple(name for name in LEVELS if finality.get(name))
        require(parts == LEVELS[: len(parts)] and level in parts, f"the parts are {parts}, expected up to {level}")
        require(compute_block_hash(header) == finality["block_hash"], "block_hash does not match the header")
        epoch = self.get_epoch(header["epoch"])
        require(epoch.previous_last_height < height <= epoch.last_height, f"height {height} is outside its epoch")
        message = self.encode_message(b"commit", header["epoch"], height) + bytes.fromhex(finality["block_hash"])
        keys = epoch.select_keys(finality["preliminary"]["signers"], epoch.threshold)
        is_valid = is_valid_signature(finality["preliminary"]["signature"], keys, message, VOTE_DOMAIN)
        require(is_valid, "preliminary.signature is invalid")
        if full := finality.get("full"):
            epoch.select_keys(full["contributors"], epoch.threshold)
            is_valid = is_valid_signature(full["signature"], (epoch.group_key,), message, GROUP_DOMAIN)
            require(is_valid, "full.signature is invalid")
        if finality.get("saved"):
            self.verify_saved(finality)

    def verify_saved(self, finality: Json) -> tuple[str, ...]:
        """Returns the vote keys of the saved certificate's signers."""
        saved, header = finality["saved"], finality["header"]
        number = saved.get("epoch", header["epoch"])
        epoch = self.get_epoch(number)
        require(saved["height"] >= header["height"], "saved.height is below the block")
        require(epoch.previous_last_height <= saved["height"] <= epoch.last_height, "saved.height is outside its epoch")
        keys = epoch.select_keys(saved["signers"], epoch.fault_bound + 1)
        message = self.encode_message(b"store", number, saved["height"])
        require(is_valid_signature(saved["signature"], keys, message, VOTE_DOMAIN), "saved.signature is invalid")
        return keys

    def encode_message(self, tag: bytes, epoch: int, height: int) -> bytes:
        return b"tiercert/v1/" + tag + self.chain_id + struct.pack(">QQ", epoch, height)
