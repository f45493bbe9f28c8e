"""P5: no finality and no service without a quorum, and no stale answer."""

from collections.abc import Iterator

from history.checks.analysis import Analysis, get_level, get_shown_heights, get_transaction_id
from history.checks.timeline import list_outages
from history.record import Exchange

# A proposer may start this long before its slot.
EARLY_PROPOSAL_S = 0.05
RECENT_LOOKUP_MS = 60_000


def claims_readiness(exchange: Exchange) -> bool:
    """Returns whether only a ready node may give this response."""
    if exchange.status == 200:
        is_ready_status = exchange.operation == "status" and exchange.body["state"] == "ready"
        return is_ready_status or exchange.operation in ("latest", "batch")
    denies_block = exchange.status == 404 and exchange.operation in ("latest", "finality", "blocks", "lookup")
    return denies_block or exchange.error_code == "expired"


def check_finality_without_quorum(analysis: Analysis) -> Iterator[str]:
    outages = [list_outages(analysis, epoch) for epoch in analysis.verifier.epochs]
    for height, block in analysis.blocks.items():
        proposal_time = analysis.get_slot_time_ms(block["header"]) / 1000 - EARLY_PROPOSAL_S
        final_time = analysis.first_times["preliminary"].get_time(height)
        for start, end in outages[min(block["header"]["epoch"], len(outages) - 1)]:
            if start < proposal_time and final_time < end:
                yield f"height {height} was proposed and final within the outage from {start:.3f} to {end:.3f}"


def check_service_without_quorum(analysis: Analysis) -> Iterator[str]:
    outages = {id(epoch): list_outages(analysis, epoch) for epoch in analysis.verifier.epochs}
    for exchange in filter(claims_readiness, analysis.exchanges):
        bound_s = analysis.get_staleness_bound_s("preliminary", is_validator=analysis.is_validator(exchange))
        if all(
            any(start + bound_s < exchange.start and exchange.end < end for start, end in outages[id(epoch)])
            for epoch in analysis.list_epochs(exchange.start - bound_s, exchange.end)
        ):
            yield f"the quorum was lost more than {bound_s} s earlier: {exchange}"


def list_denied_heights(analysis: Analysis, exchange: Exchange) -> list[tuple[str, float]]:
    """Returns the levels and heights that a response claims the chain has not reached."""
    level, parameters = get_level(exchange), exchange.parameters
    if exchange.status == 200 and claims_readiness(exchange):
        heights = get_shown_heights(exchange)
        return [
            (name, height + 1) for name, height in heights.items() if exchange.operation == "status" or name == level
        ]
    if exchange.status != 404:
        return []
    height: float | None = None
    match exchange.operation:
        case "latest":
            height = 1
        case "finality" | "blocks" | "lookup_in_block":
            height = parameters.get("height") or parameters["from_height"]
        case "epoch" if parameters["epoch"] < len(analysis.verifier.epochs):
            height = analysis.verifier.epochs[parameters["epoch"]].previous_last_height
        case "result" | "results" if execution := analysis.executions.get(parameters["height"]):
            height = execution["finality"]["header"]["height"]
        case "lookup" if position := analysis.positions.get(get_transaction_id(exchange) or ""):
            expiry_ms = analysis.blocks[position[0]]["transactions"][position[1]]["expires_at_ms"]
            if "expires_at_ms" in parameters or exchange.end * 1000 < expiry_ms + RECENT_LOOKUP_MS:
                height = position[0]
    return [] if height is None else [(level, height)]


def check_staleness(analysis: Analysis) -> Iterator[str]:
    """No node denies a block, a transaction, a result or an epoch that any node showed longer ago than the bound."""
    for exchange in analysis.exchanges:
        for level, height in list_denied_heights(analysis, exchange):
            age_s = exchange.start - analysis.first_times[level].get_time(height)
            if age_s > analysis.get_staleness_bound_s(
                level, is_validator=age_s > 0 and analysis.is_validator(exchange)
            ):
                yield f"height {height} reached level {level} {age_s:.2f} s earlier: {exchange}"
