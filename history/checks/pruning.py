"""The promises of docs/pruning.md. `check_staleness` and `check_false_denials` catch a false 404 or `expired`."""

from collections import defaultdict
from collections.abc import Iterator

from history.checks.analysis import Analysis, HeightTimes, get_transaction_id

# The clients may see an archive's height this much later than a node that prunes.
OBSERVATION_MARGIN_S = 5


def check_retention(analysis: Analysis) -> Iterator[str]:
    """An archive keeps every block, and any other node the last `retain_blocks` saved ones."""
    for exchange in analysis.select_exchanges("status"):
        status = exchange.body
        # After `sync-state`, the node's own saved height is 0 at first.
        saved_height = max(status["saved_height"], analysis.first_times["saved"].get_height(exchange.end))
        limit = 1 if status["archive"] else max(1, saved_height - analysis.genesis["retain_blocks"] + 1)
        if status["earliest_height"] > limit:
            yield f"earliest_height is {status['earliest_height']}, expected at most {limit}: {exchange}"


def check_archived_blocks(analysis: Analysis) -> Iterator[str]:
    """No node lacks a block that one of the two archives has never held, whether it has pruned or run `sync-state`."""
    archives: dict[str, HeightTimes] = defaultdict(HeightTimes)
    for exchange in analysis.select_exchanges("status"):
        if exchange.body["archive"]:
            archives[exchange.node].add_height(exchange.body["archived_height"], exchange.end)
    for exchange in analysis.select_exchanges("status"):
        archived_height = min(times.get_height(exchange.end + OBSERVATION_MARGIN_S) for times in archives.values())
        if (earliest_height := exchange.body["earliest_height"]) > archived_height + 1:
            yield f"earliest_height is {earliest_height}, but an archive ends at height {archived_height}: {exchange}"


def check_pruned_answers(analysis: Analysis) -> Iterator[str]:
    """A node answers 410 only if it lacks the block."""
    operations = ("finality", "blocks", "lookup", "lookup_in_block", "submit", "result", "results", "epoch", "latest")
    for exchange in analysis.select_exchanges(*operations, status=410):
        position = analysis.positions.get(get_transaction_id(exchange) or "")
        if exchange.operation == "submit" and not position:
            continue
        height = (
            position[0] if position else exchange.parameters.get("height") or exchange.parameters.get("from_height")
        )
        if height is None or height >= exchange.body["error"]["earliest_height"]:
            yield f"height {height} is not below {exchange.body['error']['earliest_height']}: {exchange}"
