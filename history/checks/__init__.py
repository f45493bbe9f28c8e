"""The checks. Each yields one message for each violation."""

from collections.abc import Callable, Iterator

from history.checks import certificates, drains, durability, progress, pruning, readiness, results, transactions
from history.checks.analysis import Analysis

Check = Callable[[Analysis], Iterator[str]]

CHECKS: dict[str, Check] = {
    name: function
    for module in (certificates, durability, readiness, results, transactions, drains, pruning, progress)
    for name, function in vars(module).items()
    if name.startswith("check_")
}
