"""The command line. `history/run` supplies the dependencies and the namespaces."""

import argparse
import asyncio
import gc
import os
import sys
from collections import Counter
from pathlib import Path

from history.checks import CHECKS
from history.checks.analysis import Analysis
from history.mutations import run_self_test
from history.options import Options
from history.record import Record, read_record, write_record
from history.recorder import record_history

RECORD_NAME = "record.json.gz"
MAX_PRINTED_VIOLATIONS = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("history/run", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="a new directory for the record and the nodes' logs")
    parser.add_argument("--seed", type=int, default=1, help="selects the keys, the faults and the changes")
    parser.add_argument("--duration-s", type=int, default=480, help="no cycle of faults starts after this time")
    parser.add_argument("--validator-count", type=int, default=7, help="in the genesis")
    parser.add_argument("--block-interval-ms", type=int, default=250, help="the time between slots")
    parser.add_argument("--region-delay-ms", type=int, default=0, help="one way; above 0, all messages use TCP")
    parser.add_argument("--binary-directory", type=Path, default="target/release", help="has both executables")
    parser.add_argument("--check-only", action="store_true", help="check the directory's existing record")
    parser.add_argument("--self-test", action="store_true", help="also show that each check fails on a mutated record")
    arguments = parser.parse_args()
    if not arguments.check_only:
        if arguments.output_directory.exists():
            parser.error(f"output_directory {arguments.output_directory} exists: pass a new one, or --check-only")
        if os.getpid() != 1:
            parser.error("recording changes mounts and routes, so it needs the namespaces of history/run")
    return arguments


def print_summary(analysis: Analysis) -> None:
    record = analysis.record
    statuses = Counter(exchange.status for exchange in record.exchanges)
    print(f"{len(record.exchanges)} exchanges, by status: {dict(sorted(statuses.items()))}")
    epoch_count = len(analysis.verifier.epochs)
    print(f"{len(analysis.blocks)} heights, {len(analysis.positions)} transactions, {epoch_count} epochs")
    print(f"steps: {dict(Counter(step.name.split()[0] for step in record.steps))}")
    earliest_heights = (exchange.body["earliest_height"] for exchange in analysis.select_exchanges("status"))
    print(f"the highest earliest_height of any node: {max(earliest_heights, default=1)}")


def run_checks(record: Record) -> bool:
    """Returns whether all checks passed."""
    analysis, has_passed = Analysis(record), True
    print_summary(analysis)
    for name, check in CHECKS.items():
        violations = list(check(analysis))
        print(f"{name}: {f'FAILED with {len(violations)} violations' if violations else 'passed'}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"    {violation}")
        has_passed &= not violations
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    output_directory = arguments.output_directory.resolve()
    # A full collection of a long record would pause the clients for seconds.
    gc.disable()
    if not arguments.check_only:
        options = Options(
            arguments.binary_directory.resolve(),
            output_directory,
            arguments.seed,
            arguments.duration_s,
            arguments.validator_count,
            arguments.block_interval_ms,
            arguments.region_delay_ms,
        )
        write_record(asyncio.run(record_history(options)), output_directory / RECORD_NAME)
    record = read_record(output_directory / RECORD_NAME)
    has_passed = run_checks(record)
    if arguments.self_test:
        for name, is_detected in run_self_test(record):
            print(f"mutation of {name}: {'detected' if is_detected else 'MISSED'}")
            has_passed &= is_detected
    return 0 if has_passed else 1


sys.exit(main())
