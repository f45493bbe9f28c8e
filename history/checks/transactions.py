"""What the API promises about transactions."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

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
REFUSAL_STATUSES = (429, 503)
REFUSAL_CODES = frozenset({"overloaded", "syncing", "no_quorum"})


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


def list_refusals(exchange: Exchange) -> list[tuple[str, bool]]:
    """Returns the id of each transaction that the request submits, and whether the response refuses it."""
    request = exchange.parameters["request"]
    ids = map(compute_transaction_id, request if exchange.operation == "batch" else [request])
    if (exchange.operation, exchange.status) != ("batch", 200):
        # A wait that ends after its transaction was passed on gets 504, which is no refusal.
        is_refused = exchange.status in REFUSAL_STATUSES
        return [(item, is_refused) for item in ids]
    codes = (entry.get("error", {}).get("code") for entry in exchange.body)
    return [(item, code in REFUSAL_CODES) for item, code in zip(ids, codes, strict=False)]


def check_refusals(analysis: Analysis) -> Iterator[str]:
    """A transaction does not become final if every request that sent it before was refused."""
    refusal_indices: dict[str, int] = {}
    unrefused_ids = set()
    for index, exchange in enumerate(analysis.exchanges):
        for item, is_refused in list_refusals(exchange) if exchange.operation in ("submit", "batch") else ():
            position = analysis.positions.get(item)
            if position and exchange.start < analysis.first_times["preliminary"].get_time(position[0]):
                if is_refused:
                    refusal_indices.setdefault(item, index)
                else:
                    unrefused_ids.add(item)
    counts = Counter(index for item, index in refusal_indices.items() if item not in unrefused_ids)
    for index, count in counts.most_common():
        yield f"{count} refused transactions became final: {analysis.exchanges[index]}"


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


def check_client_order(analysis: Analysis) -> Iterator[str]:
    """The batches that one process has accepted from one client, one after another, become final in that order."""
    sequences: dict[tuple[str, str, int], dict[str, None]] = defaultdict(dict)
    for batch in analysis.select_exchanges("batch"):
        if "sender" in batch.parameters and batch.generation is not None:
            key = (batch.parameters["sender"], batch.node, batch.generation)
            sequences[key].update(dict.fromkeys(list_accepted_ids(batch)))
    for (sender, node, _), ids in sequences.items():
        positions = [analysis.positions[item] for item in ids if item in analysis.positions]
        for earlier, later in pairwise(positions):
            if later < earlier:
                yield f"{node} accepted the transfer at {earlier} from {sender:.16} before that at {later}"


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
