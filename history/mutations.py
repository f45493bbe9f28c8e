"""The self-test: each mutation falsifies a record in one way, and the check that it names must report that."""

import copy
import dataclasses
from collections.abc import Callable, Iterator

from history.checks import CHECKS
from history.checks.analysis import Analysis, get_execution
from history.proofs.hashes import compute_transaction_id
from history.record import Exchange, Fault, Json, Record, Step

ZERO_HASH = "00" * 32
Mutation = Callable[[Record], None]
MUTATIONS: list[tuple[str, Mutation]] = []


def expect_violation(check_name: str) -> Callable[[Mutation], None]:
    return lambda mutation: MUTATIONS.append((check_name, mutation))


def run_self_test(record: Record) -> Iterator[tuple[str, bool]]:
    """Yields the name of each mutation and whether it was detected, and fails for a check without any mutation."""
    original = Analysis(record)
    for check_name, check in CHECKS.items():
        mutations = [mutation for name, mutation in MUTATIONS if name == check_name]
        if not mutations:
            yield f"{check_name} has no mutation", False
        violation_count = sum(1 for _ in check(original))
        for mutate in mutations:
            mutant = dataclasses.replace(record, exchanges=[*record.exchanges], faults=[*record.faults])
            mutate(mutant)
            yield f"{check_name}: {mutate.__name__}", sum(1 for _ in check(Analysis(mutant))) > violation_count


def edit_exchange(
    record: Record, operation: str, condition: Callable[[Exchange], object] = bool, **changes: Json
) -> Exchange:
    """Replaces a successful exchange in the middle of the run with a deep copy, and returns that for editing."""
    indices = [
        index
        for index, item in enumerate(record.exchanges)
        if (item.operation, item.status) == (operation, 200) and item.generation and condition(item)
    ]
    index = indices[len(indices) // 2]
    record.exchanges[index] = dataclasses.replace(copy.deepcopy(record.exchanges[index]), **changes)
    return record.exchanges[index]


def create_error(status: int, code: str, **fields: Json) -> dict[str, Json]:
    return {"status": status, "body": {"error": {"code": code, "message": code, **fields}}}


def edit_saved_event(record: Record) -> Json:
    return edit_exchange(record, "stream", lambda item: item.parameters["level"] == "saved").body


def edit_ready_status(record: Record) -> Json:
    return edit_exchange(record, "status", lambda item: item.body["state"] == "ready").body


def edit_transactions(record: Record, edit: Callable[[list[Json]], None]) -> None:
    """Edits every block in every range."""
    for index, exchange in enumerate(record.exchanges):
        if (exchange.operation, exchange.status) == ("blocks", 200):
            blocks = [{**block, "transactions": [*block["transactions"]]} for block in exchange.body]
            for block in blocks:
                edit(block["transactions"])
            record.exchanges[index] = dataclasses.replace(exchange, body=blocks)


def build_age_condition(record: Record, min_age_s: float) -> Callable[[Exchange], bool]:
    """Returns whether a response's block is older than `min_age_s`."""
    analysis = Analysis(record)

    def is_old(exchange: Exchange) -> bool:
        body = get_execution(exchange) or exchange.body
        height = body.get("finality", body)["header"]["height"]
        return exchange.start - analysis.first_times["saved"].get_time(height) > min_age_s

    return is_old


def pause_all_validators(record: Record) -> None:
    start, end = record.exchanges[0].end, record.exchanges[-1].end
    record.faults += (Fault("pause", node, start, end) for node in record.vote_keys)


MUTATIONS += [
    ("check_finality_without_quorum", pause_all_validators),
    ("check_service_without_quorum", pause_all_validators),
]


@expect_violation("check_service_without_quorum")
def stay_ready_in_partitions(record: Record) -> None:
    for index, item in enumerate(record.exchanges):
        if (item.operation, item.status) == ("status", 200):
            record.exchanges[index] = dataclasses.replace(item, body={**item.body, "state": "ready"})


@expect_violation("check_chain_id")
def change_schedule(record: Record) -> None:
    record.genesis = {**record.genesis, "genesis_time_ms": 0}


@expect_violation("check_certificates")
def replace_full_signature(record: Record) -> None:
    finality = edit_saved_event(record)
    finality["full"]["signature"] = finality["preliminary"]["signature"]


@expect_violation("check_certificates")
def replace_preliminary_signature(record: Record) -> None:
    finality = edit_saved_event(record)
    finality["preliminary"]["signature"] = finality["full"]["signature"]


@expect_violation("check_certificates")
def raise_saved_height(record: Record) -> None:
    edit_saved_event(record)["saved"]["height"] += 1


@expect_violation("check_certificates")
def remove_requested_level(record: Record) -> None:
    del edit_saved_event(record)["saved"]


@expect_violation("check_handovers")
def reorder_next_validators(record: Record) -> None:
    edit_exchange(record, "epoch").body["vote_keys"].reverse()


@expect_violation("check_agreement")
def fork_block(record: Record) -> None:
    edit_saved_event(record)["header"]["view"] += 1


@expect_violation("check_bodies")
def drop_transaction(record: Record) -> None:
    edit_exchange(record, "blocks", lambda item: item.body[0]["transactions"]).body[0]["transactions"].pop()


@expect_violation("check_chain")
def lose_first_block(record: Record) -> None:
    record.exchanges = [item for item in record.exchanges if item.parameters.get("from_height") != 1]


@expect_violation("check_chain")
def unlink_first_block(record: Record) -> None:
    record.genesis = {**record.genesis, "chain_id": ZERO_HASH}


@expect_violation("check_requested_heights")
def skip_stream_event(record: Record) -> None:
    edit_exchange(record, "stream").parameters["height"] -= 1


@expect_violation("check_level_order")
def show_full_before_preliminary(record: Record) -> None:
    status = edit_ready_status(record)
    status["full_height"] = status["preliminary_height"] + 1


@expect_violation("check_retractions")
def lower_saved_height_after_power_cut(record: Record) -> None:
    cut = next(fault for fault in record.faults if fault.kind == "power_cut")
    status = edit_exchange(record, "status", lambda item: item.node == cut.node and item.start > cut.end)
    record.exchanges.append(
        dataclasses.replace(
            status, generation=10**6, start=cut.end, end=cut.end, body={**status.body, "saved_height": 0}
        )
    )


@expect_violation("check_stored_heights")
def refuse_stored_height(record: Record) -> None:
    edit_exchange(record, "finality", build_age_condition(record, 10), **create_error(503, "syncing"))


@expect_violation("check_saved_blocks")
def lose_saved_blocks(record: Record) -> None:
    audits = [item for item in record.exchanges if item.operation == "audit"]
    record.exchanges += (dataclasses.replace(item, **create_error(503, "syncing")) for item in audits)


@expect_violation("check_staleness")
def stay_ready_while_behind(record: Record) -> None:
    edit_ready_status(record)["full_height"] = 1


@expect_violation("check_staleness")
def deny_old_transaction(record: Record) -> None:
    is_old = build_age_condition(record, 10)
    edit_exchange(
        record,
        "lookup",
        lambda item: "expires_at_ms" in item.parameters and is_old(item),
        **create_error(404, "not_found"),
    )


@expect_violation("check_staleness")
def deny_old_results(record: Record) -> None:
    original = edit_exchange(record, "result", build_age_condition(record, 10))
    record.exchanges.append(dataclasses.replace(original, **create_error(404, "not_found")))


@expect_violation("check_execution_proofs")
def replace_app_hash(record: Record) -> None:
    edit_exchange(record, "execution").body["app_hash"] = ZERO_HASH


@expect_violation("check_single_execution")
def certify_second_result(record: Record) -> None:
    original = edit_exchange(record, "execution")
    record.exchanges.append(dataclasses.replace(original, body={**original.body, "results_root": ZERO_HASH}))


def change_result_code(record: Record) -> None:
    edit_exchange(record, "result").body["code"] += 1


MUTATIONS += [("check_result_proofs", change_result_code), ("check_ledger", change_result_code)]


@expect_violation("check_ledger")
def change_balance(record: Record) -> None:
    edit_exchange(record, "query", lambda item: "execution" in item.body).body["value"] = "00" * 16


@expect_violation("check_block_contents")
def repeat_transactions(record: Record) -> None:
    edit_transactions(record, lambda transactions: transactions.extend(transactions[:1]))


@expect_violation("check_block_contents")
def forget_submissions(record: Record) -> None:
    record.exchanges = [item for item in record.exchanges if item.operation != "batch"]


@expect_violation("check_block_contents")
def delay_slots_beyond_expiry(record: Record) -> None:
    record.genesis = {**record.genesis, "genesis_time_ms": record.genesis["genesis_time_ms"] + 10_000}


@expect_violation("check_transaction_proofs")
def corrupt_audit_path(record: Record) -> None:
    edit_exchange(record, "lookup", lambda item: item.body["path"]).body["path"][0] = ZERO_HASH


@expect_violation("check_false_denials")
def expire_final_transaction(record: Record) -> None:
    edit_exchange(record, "submit", **create_error(400, "expired"))


@expect_violation("check_batch_order")
def reverse_blocks(record: Record) -> None:
    edit_transactions(record, list.reverse)


@expect_violation("check_accepted_transactions")
def lose_accepted_batches(record: Record) -> None:
    batches = [item for item in record.exchanges if item.operation == "batch"]
    lost_ids = {compute_transaction_id(batch.parameters["request"][0]) for batch in batches[:: len(batches) // 30]}

    def remove_lost(transactions: list[Json]) -> None:
        transactions[:] = [item for item in transactions if compute_transaction_id(item) not in lost_ids]

    edit_transactions(record, remove_lost)


def build_finality_condition(record: Record) -> Callable[[Exchange], bool]:
    """Returns whether a batch was sent only once, and its last transaction is final."""
    positions = Analysis(record).positions
    return lambda item: "sender" not in item.parameters and item.body[-1].get("id") in positions


@expect_violation("check_refusals")
def refuse_final_batch(record: Record) -> None:
    edit_exchange(record, "batch", build_finality_condition(record), **create_error(503, "syncing"))


@expect_violation("check_refusals")
def refuse_final_entry_on_follower(record: Record) -> None:
    is_final = build_finality_condition(record)
    batch = edit_exchange(record, "batch", lambda item: item.node.startswith("follower") and is_final(item))
    batch.body[-1] = create_error(429, "overloaded")["body"]


@expect_violation("check_refusals")
def refuse_all_submissions(record: Record) -> None:
    for index, item in enumerate(record.exchanges):
        if item.operation == "submit":
            record.exchanges[index] = dataclasses.replace(item, **create_error(429, "overloaded"))


@expect_violation("check_client_order")
def accept_batch_first(record: Record) -> None:
    edit_exchange(record, "batch", lambda item: "sender" in item.parameters and "id" in item.body[0], end=0)


@expect_violation("check_drained_nodes")
def vote_after_drain(record: Record) -> None:
    status = edit_exchange(record, "status", lambda item: item.body["voting"])
    record.faults.append(Fault("drained", status.node, status.start - 1, status.end + 1))


@expect_violation("check_drained_transactions")
def drain_before_outage_ends(record: Record) -> None:
    analysis = Analysis(record)

    def get_delay_s(batch: Exchange) -> float:
        position = analysis.positions.get(batch.body[0].get("id"))
        return analysis.first_times["saved"].get_time(position[0]) - batch.end if position else 0

    batch = max((item for item in analysis.select_exchanges("batch") if "sender" in item.parameters), key=get_delay_s)
    record.faults.append(Fault("drained", batch.node, batch.end + 1, batch.end + 1))


@expect_violation("check_drained_stops")
def halt_after_drain(record: Record) -> None:
    start = record.exchanges[0].end + 10
    record.exchanges = [item for item in record.exchanges if not start < item.end < start + 20]
    record.faults = [fault for fault in record.faults if fault.start > start + 20]
    record.faults.append(Fault("drained_stop", next(iter(record.vote_keys)), start, start + 20))


@expect_violation("check_archived_blocks")
def skip_unarchived_blocks(record: Record) -> None:
    lag = next(fault for fault in record.faults if fault.kind == "lag")
    status = edit_exchange(record, "status", lambda item: lag.start < item.end < lag.end and item.body["voting"])
    earliest_height = status.body["saved_height"] - record.genesis["retain_blocks"]
    record.exchanges.append(dataclasses.replace(status, body={**status.body, "earliest_height": earliest_height}))


@expect_violation("check_retention")
def prune_recent_blocks(record: Record) -> None:
    status = edit_ready_status(record)
    status["earliest_height"] = status["saved_height"] - 1


@expect_violation("check_pruned_answers")
def call_stored_block_pruned(record: Record) -> None:
    edit_exchange(record, "finality", **create_error(410, "pruned", earliest_height=1))


@expect_violation("check_steps")
def crash_node(record: Record) -> None:
    record.steps = [*record.steps, Step("exit of a node", 0, 0, "status 101")]


@expect_violation("check_halts")
def halt_without_faults(record: Record) -> None:
    start = record.exchanges[0].end + 10
    record.exchanges = [item for item in record.exchanges if not start < item.end < start + 20]
    record.faults = []


@expect_violation("check_statuses")
def fail_valid_request(record: Record) -> None:
    edit_exchange(record, "latest", **create_error(500, "internal"))


@expect_violation("check_logs")
def log_false_damage(record: Record) -> None:
    record.log_lines = {**record.log_lines, "a node": ["ERROR the block at height 7 is damaged"]}
