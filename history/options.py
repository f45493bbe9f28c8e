"""The settings of one run."""

import random
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Options:
    binary_directory: Path
    output_directory: Path
    seed: int
    duration_s: int
    validator_count: int
    block_interval_ms: int
    region_delay_ms: int

    @property
    def executable(self) -> Path:
        return self.binary_directory / "tiercert"

    @property
    def ledger_executable(self) -> Path:
        return self.binary_directory / "tiercert-ledger"

    def create_random(self, purpose: str) -> random.Random:
        """Returns a generator of its own for each task, so that the timing of one does not change another's draws."""
        return random.Random(f"{self.seed} {purpose}")
