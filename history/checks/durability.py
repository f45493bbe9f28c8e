"""P3 and P4: the order of delivery, no retraction, and saved blocks after a power cut."""

from collections.abc import Iterator

from history.checks.analysis import Analysis, get_level, get_shown_heights


def check_requested_heights(analysis: Analysis) -> Iterator[str]:
    """Streams are consecutive, and a read by height returns that height."""
    for exchange in analysis.select_exchanges("stream", "finality", "audit"):
        if exchange.body["header"]["height"] != exchange.parameters["height"]:
            yield f"the response has height {exchange.body['header']['height']}: {exchange}"


def check_level_order(analysis: Analysis) -> Iterator[str]:
    for exchange in analysis.select_exchanges("status"):
        heights = list(get_shown_heights(exchange).values())
        if heights != sorted(heights, reverse=True):
            yield f"a higher level is ahead of a lower one, {heights}: {exchange}"


def check_retractions(analysis: Analysis) -> Iterator[str]:
    """No height falls while the process runs, and the saved height also survives a power cut."""
    for exchange in analysis.select_exchanges("status", "latest"):
        for level, height in get_shown_heights(exchange).items():
            if exchange.operation == "status" or level == get_level(exchange):
                earlier_height = analysis.get_earlier_height(exchange, level)
                if height < earlier_height:
                    yield f"the {level} height fell from {earlier_height} to {height}: {exchange}"


def check_stored_heights(analysis: Analysis) -> Iterator[str]:
    """A node serves the heights that it has shown, also while it is not ready."""
    for status in (404, 503):
        for exchange in analysis.select_exchanges("finality", "blocks", "lookup_in_block", status=status):
            height = exchange.parameters.get("height") or exchange.parameters["from_height"]
            if height <= analysis.get_earlier_height(exchange, get_level(exchange)):
                yield f"{exchange.body['error']['message']}: {exchange}"


def check_saved_blocks(analysis: Analysis) -> Iterator[str]:
    """After a power cut, and without any peer, each signer of a saved certificate has its block."""
    for exchange in analysis.exchanges:
        if exchange.operation == "audit" and exchange.status != 200:
            signer_keys = analysis.verifier.verify_saved(exchange.parameters["saved_finality"])
            if analysis.record.vote_keys.get(exchange.node) in signer_keys:
                yield f"a signer lacks the saved block: {exchange}"
