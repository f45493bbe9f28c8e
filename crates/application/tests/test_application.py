#!/usr/bin/env python3
"""An ABCI 2.0 application for the tests of real nodes. Usage: test_application.py unix://PATH DIRECTORY

CheckTx accepts every payload, and its `gas_wanted` is the payload's length. In FinalizeBlock, a payload that contains

    fail    gets code 1,
    slow    takes 10 ms,
    crash   ends the process.

A query returns the number of executed transactions. The files in DIRECTORY are:

    blocks      The state: `HEIGHT TRANSACTION_COUNT APP_HASH` for each Commit. The hash covers all requests.
    violations  The calls that ABCI does not allow at their time.
    diverge     While it exists, blocks get another `app_hash`.
    delay       A CheckTx that finds it renames it to `delaying`, waits for the removal of that, and returns code 2.
    kill        `STAGE CALL PID`. At that call, the file is removed and PID gets SIGKILL. PID 0 is the application.
                STAGE is `before` or `after` the call's effect on the state.
"""

import hashlib
import os
import signal
import socketserver
import sys
import threading
import time
from collections.abc import Iterator
from io import BufferedIOBase, BytesIO
from pathlib import Path

# By the field number in Request. That in Response is one higher.
CALLS = {2: "Flush", 3: "Info", 5: "InitChain", 6: "Query", 8: "CheckTx", 11: "Commit", 20: "FinalizeBlock"}
SLOW_TRANSACTION_S = 0.01
POLL_INTERVAL_S = 0.01

Fields = list[tuple[int, int | bytes]]


def read_varint(reader: BufferedIOBase) -> int | None:
    """Returns None at the end of `reader`."""
    value, shift = 0, 0
    while byte := reader.read(1):
        value, shift = value | (byte[0] & 127) << shift, shift + 7
        if byte[0] < 128:
            return value
    return None


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def decode_fields(data: bytes) -> Iterator[tuple[int, int | bytes]]:
    reader = BytesIO(data)
    while tag := read_varint(reader):
        value = read_varint(reader)
        yield tag >> 3, reader.read(value) if tag & 7 == 2 else value


def add_length(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


def encode_fields(fields: Fields) -> bytes:
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + add_length(value)
        for number, value in fields
    )


class Application:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.lock = threading.Lock()
        (directory / "blocks").touch()
        self.blocks = [line.split() for line in (directory / "blocks").read_text().splitlines()]
        self.open_block: list[str] | None = None
        self.is_initialized = bool(self.blocks)
        self.has_new_check = False
        self.has_unflushed_check = False

    def append_line(self, name: str, line: str) -> None:
        with (self.directory / name).open("a") as file:
            file.write(line + "\n")

    def require_condition(self, condition: bool, message: str) -> None:
        if not condition:
            self.append_line("violations", f"after height {len(self.blocks)}: {message}")

    def inject_kill(self, stage: str, call: str) -> None:
        path = self.directory / "kill"
        words = path.read_text().split() if path.exists() else []
        if words[:2] == [stage, call]:
            path.unlink()
            os.kill(int(words[2]) or os.getpid(), signal.SIGKILL)

    def get_app_hash(self) -> bytes:
        return bytes.fromhex(self.blocks[-1][2]) if self.blocks else b""

    def finalize_block(self, request: bytes) -> Fields:
        fields = list(decode_fields(request))
        height, payloads = dict(fields)[5], [value for number, value in fields if number == 1]
        self.require_condition(self.is_initialized, "FinalizeBlock before InitChain")
        self.require_condition(self.open_block is None, "FinalizeBlock, expected Commit")
        self.require_condition(height == len(self.blocks) + 1, f"FinalizeBlock of height {height}")
        if any(b"crash" in payload for payload in payloads):
            os._exit(1)
        time.sleep(SLOW_TRANSACTION_S * sum(b"slow" in payload for payload in payloads))
        is_diverging = (self.directory / "diverge").exists()
        app_hash = hashlib.sha256(self.get_app_hash() + request + bytes([is_diverging])).digest()
        self.open_block = [str(height), str(len(payloads)), app_hash.hex()]
        results = [encode_fields([(1, int(b"fail" in payload)), (5, len(payload))]) for payload in payloads]
        return [*((2, result) for result in results), (5, app_hash)]

    def answer_call(self, call: str, request: bytes) -> Fields:
        match call:
            case "Info":
                return [(4, len(self.blocks)), (5, self.get_app_hash())]
            case "InitChain":
                self.require_condition(not self.blocks and self.open_block is None, "InitChain after a block")
                self.is_initialized = True
            case "CheckTx" | "Recheck":
                self.require_condition(call == "CheckTx" or not self.has_new_check, "a recheck after a new check")
                self.has_new_check, self.has_unflushed_check = call == "CheckTx", True
                if (self.directory / "delay").exists():
                    marker = (self.directory / "delay").rename(self.directory / "delaying")
                    while marker.exists():
                        time.sleep(POLL_INTERVAL_S)
                    return [(1, 2)]
                return [(5, len(dict(decode_fields(request)).get(1, b"")))]
            case "FinalizeBlock":
                return self.finalize_block(request)
            case "Commit":
                self.require_condition(self.open_block is not None, "Commit without FinalizeBlock")
                self.require_condition(not self.has_unflushed_check, "Commit during a check")
                self.append_line("blocks", " ".join(self.open_block))
                self.blocks.append(self.open_block)
                self.open_block, self.has_new_check = None, False
            case "Query":
                transaction_count = sum(int(block[1]) for block in self.blocks)
                return [(7, str(transaction_count).encode()), (9, len(self.blocks))]
        return []


class Connection(socketserver.StreamRequestHandler):
    """As in CometBFT's server, responses leave only with Flush."""

    def handle(self) -> None:
        responses, is_mempool = [], False
        while length := read_varint(self.rfile):
            [(number, request)] = decode_fields(self.rfile.read(length))
            # Proposals and vote extensions would need the state of a block that may not be executed yet.
            application.require_condition(number in CALLS, f"a request with field {number}")
            call = CALLS[number]
            is_mempool |= call == "CheckTx"
            if call == "CheckTx" and dict(decode_fields(request)).get(2) == 1:
                call = "Recheck"
            # A block runs beside checks and queries, which use only the committed state.
            with threading.Lock() if call == "FinalizeBlock" else application.lock:
                application.inject_kill("before", call)
                fields = application.answer_call(call, request)
                application.inject_kill("after", call)
                application.has_unflushed_check &= not (is_mempool and call == "Flush")
            responses.append(add_length(encode_fields([(number + 1, encode_fields(fields))])))
            if call == "Flush":
                self.wfile.write(b"".join(responses))
                responses.clear()


application = Application(Path(sys.argv[2]))
socketserver.ThreadingUnixStreamServer(sys.argv[1].removeprefix("unix://"), Connection).serve_forever()
