"""What the API promises about transactions."""

from collections.abc import Iterator

from history.checks.analysis import Analysis, get_transaction_id
from history.checks.timeline import find_impaired_nodes
from history.proofs.hashes import compute_transaction_id, fold_audit_path
from history.record import Exchange

MAX_LIFETIME_MS = 125_000
# An accepted transaction must be final once its validator has seen the blocks of this time without any fault.
INCLUSION_TIMEOUT_S = 5
# The time for which a node may suffer from a fault that has ended.
FAULT_MARGIN_S = 2
# These end the process, and so may lose the transactions that it has accepted.
EXIT_KINDS = frozenset({"kill", "shutdown", "power_cut", "disk_loss"})


def check_block_contents(analysis: Analysis) -> Iterator[str]:
    """Each final transaction was sent, is final once, and had not expired."""
    sent_ids = {
        compute_transaction_id(transaction)
        for exchange in analysis.exchanges
        if exchange.operation in ("submit", "batch")
        for transaction in (
            exchange.parameters["request"] if exchange.operation == "batch" else [exchange.parameters["request"]]
        )
    }
    for height, block in analysis.blocks.items():
        for index, transaction in enumerate(block["transactions"]):
            transaction_id = compute_transaction_id(transaction)
            if transaction_id not in sent_ids:
                yield f"no client sent {transaction_id} of height {height}"
            if analysis.positions[transaction_id] != (height, index):
                yield f"{transaction_id} of height {height} is repeated at {analysis.positions[transaction_id]}"
            if not 0 <= transaction["expires_at_ms"] - analysis.get_slot_time_ms(block["header"]) <= MAX_LIFETIME_MS:
                yield f"the expiry of {transaction_id} does not fit the slot of height {height}"


def check_transaction_proofs(analysis: Analysis) -> Iterator[str]:
    for exchange in analysis.select_exchanges("submit", "lookup", "lookup_in_block"):
        if not exchange.parameters.get("result"):
            proof, header = exchange.body, exchange.body["finality"]["header"]
            root = fold_audit_path(proof["id"], proof["index"], header["transaction_count"], proof["path"])
            if (proof["id"], root) != (get_transaction_id(exchange), header["transactions_root"]):
                yield f"the proof is invalid: {exchange}"


def check_false_denials(analysis: Analysis) -> Iterator[str]:
    """No final transaction is ever called expired, and a resent one that its node has shown is not rejected."""
    for exchange in analysis.select_exchanges("submit", status=400):
        position = analysis.positions.get(get_transaction_id(exchange) or "")
        if position and (
            exchange.error_code == "expired" or position[0] <= analysis.get_earlier_height(exchange, "preliminary")
        ):
            yield f"it is final at height {position[0]}, but {exchange.body['error']['message']}: {exchange}"


def list_accepted_ids(batch: Exchange) -> list[str]:
    return [item["id"] for item in batch.body if "id" in item]


def check_batch_order(analysis: Analysis) -> Iterator[str]:
    """The transactions of one batch become final in their order."""
    for batch in analysis.select_exchanges("batch"):
        sent_ids = [compute_transaction_id(transaction) for transaction in batch.parameters["request"]]
        if len(batch.body) != len(sent_ids) or not set(list_accepted_ids(batch)) <= set(sent_ids):
            yield f"the response does not match the batch: {batch}"
        positions = [analysis.positions[item] for item in sent_ids if item in analysis.positions]
        if positions != sorted(positions):
            yield f"the positions are {positions[:20]}: {batch}"


def check_accepted_transactions(analysis: Analysis) -> Iterator[str]:
    """A validator loses no accepted transaction while it runs, also if it leaves the set, or if it is drained."""
    for batch in analysis.select_exchanges("batch"):
        lost_ids = [item for item in list_accepted_ids(batch) if item not in analysis.positions]
        if lost_ids and had_validator_role(analysis, batch) and had_time_for_inclusion(analysis, batch):
            yield f"{len(lost_ids)} accepted transactions never became final: {batch}"


def had_validator_role(analysis: Analysis, batch: Exchange) -> bool:
    """A follower promises nothing, since its upstream may fail."""
    roles = {
        status.body["role"]
        for status in analysis.select_exchanges("status")
        if status.node == batch.node and batch.start - 1 < status.end < batch.start
    }
    return roles == {"validator"}


def had_time_for_inclusion(analysis: Analysis, batch: Exchange) -> bool:
    end = batch.parameters["request"][0]["expires_at_ms"] / 1000
    for fault in sorted(analysis.record.faults, key=lambda fault: fault.start):
        if fault.node == batch.node and fault.kind in EXIT_KINDS and batch.start < fault.end and fault.start < end:
            if fault.detail == "drained_stop":
                return True
            end = fault.start
    block_count = sum(
        batch.end < time < end and batch.node not in find_impaired_nodes(analysis, time - FAULT_MARGIN_S, time)
        for time in analysis.first_times["saved"].times
    )
    return block_count * analysis.interval_s > INCLUSION_TIMEOUT_S
