"""One node's process and files."""

import asyncio
import contextlib
import os
import signal
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path

from history.cluster.commands import run_command
from history.cluster.disk import Disk
from history.cluster.network import get_host_prefix
from history.record import Json

API_PORT = 8600
PEER_PORT = 9600
SHIM_LAYOUT = struct.Struct("qq")


@dataclass(eq=False)
class Node:
    name: str
    index: int
    address: str
    executable: Path
    # The keys, the configuration and the data directory are all on this disk.
    disk: Disk
    log_path: Path
    shim_library: Path
    process: subprocess.Popen[bytes] | None = None
    generation: int = 0
    # The last status since the start of the process.
    status: Json = None
    # Whether a fault or a procedure has the node to itself.
    is_reserved: bool = False

    @property
    def directory(self) -> Path:
        return self.disk.mount_point

    @property
    def config_path(self) -> Path:
        return self.directory / "config.toml"

    @property
    def url(self) -> str:
        return f"http://{self.address}:{API_PORT}"

    @property
    def shim_path(self) -> Path:
        return self.disk.image_path.with_suffix(".shim")

    async def run_tiercert(self, *arguments: object) -> str:
        return await run_command(*get_host_prefix(self.name), self.executable, *arguments)

    def write_shim_settings(self, clock_offset_s: float = 0, sync_delay_s: float = 0) -> None:
        # Truncation would crash a process that has mapped the file.
        self.shim_path.touch()
        with self.shim_path.open("r+b") as file:
            file.write(SHIM_LAYOUT.pack(int(clock_offset_s * 1e9), int(sync_delay_s * 1e9)))

    def start_process(self) -> None:
        self.generation += 1
        shim = ["env", f"LD_PRELOAD={self.shim_library}", f"SHIM_FILE={self.shim_path}"]
        command = [*get_host_prefix(self.name), *shim, str(self.executable), "node", "--config", str(self.config_path)]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    async def stop_process(self, signal_number: signal.Signals) -> int:
        """Returns the exit status."""
        process, self.process = self.process, None
        assert process, f"{self.name} does not run"
        process.send_signal(signal_number)
        while process.poll() is None:
            await asyncio.sleep(0.01)
        self.status = None
        return process.returncode

    def signal_process(self, signal_number: signal.Signals) -> None:
        assert self.process, f"{self.name} does not run"
        self.process.send_signal(signal_number)

    async def freeze_process(self) -> None:
        """Returns once one thread has taken SIGSTOP. No other leaves the kernel then, but a sync may be running."""
        self.signal_process(signal.SIGSTOP)
        while self.process and self.process.poll() is None:
            for path in Path(f"/proc/{self.process.pid}/task").glob("*/stat"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    if path.read_text().rpartition(") ")[2].startswith("T"):
                        return
            await asyncio.sleep(0.001)

    def signal_application(self, signal_number: signal.Signals) -> None:
        """Signals the ledger whose command line names this node's state directory."""
        expected_argument = bytes(self.directory / "application")
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if expected_argument in path.read_bytes().split(b"\0"):
                    os.kill(int(path.parent.name), signal_number)
