"""The promises of docs/pruning.md. `check_staleness` and `check_false_denials` catch a false 404 or `expired`."""

from collections.abc import Iterator

from history.checks.analysis import Analysis, get_transaction_id


def check_retention(analysis: Analysis) -> Iterator[str]:
    """An archive keeps every block, and any other node the last `retain_blocks` saved ones."""
    for exchange in analysis.select_exchanges("status"):
        status = exchange.body
        # After `sync-state`, the node's own saved height is 0 at first.
        saved_height = max(status["saved_height"], analysis.first_times["saved"].get_height(exchange.end))
        limit = 1 if status["archive"] else max(1, saved_height - analysis.genesis["retain_blocks"] + 1)
        if status["earliest_height"] > limit:
            yield f"earliest_height is {status['earliest_height']}, expected at most {limit}: {exchange}"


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
