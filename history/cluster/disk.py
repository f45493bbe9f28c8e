"""An ext4 file system on a loop device, which can lose its unsynced writes."""

import fcntl
import os
import struct
from dataclasses import dataclass
from pathlib import Path

from history.cluster.commands import run_command

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@dataclass(frozen=True)
class Disk:
    image_path: Path
    mount_point: Path

    async def create_file_system(self) -> None:
        self.mount_point.mkdir()
        await run_command("mkfs.ext4", "-q", self.image_path, "4G")
        await self.mount_file_system()

    async def mount_file_system(self) -> None:
        # The long interval leaves every journal commit to the node's own syncs.
        await run_command("mount", "-o", "loop,commit=600,discard", self.image_path, self.mount_point)

    def stop_writes(self) -> None:
        """Fails all further I/O, and discards the dirty pages and the uncommitted journal."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    async def remount_file_system(self) -> None:
        # The node's application exits a moment after the node, and holds files until then.
        await run_command("sh", "-c", 'until umount "$0"; do sleep 0.1; done', self.mount_point)
        await self.mount_file_system()
