"""P6: one result for each block, which is that of an independent model of the ledger."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from history.checks.analysis import Analysis, get_execution, get_transaction_id
from history.proofs.hashes import (
    compute_execution_hash,
    compute_merkle_root,
    compute_metadata_hash,
    compute_result_hash,
    compute_transaction_id,
    fold_audit_path,
)
from history.proofs.ledger import LedgerModel
from history.record import Exchange, Json


def list_results(exchange: Exchange) -> list[Json]:
    if not get_execution(exchange):
        return []
    return [exchange.body] if "path" in exchange.body else list(exchange.body.get("results", []))


def check_execution_proofs(analysis: Analysis) -> Iterator[str]:
    for exchange in analysis.exchanges:
        if execution := get_execution(exchange):
            metadata_hash = compute_metadata_hash(execution, execution["next_epoch_hash"])
            is_listed = compute_execution_hash(execution) in execution["execution_hashes"]
            if not is_listed or metadata_hash != execution["finality"]["header"]["metadata_hash"]:
                yield f"the certifying block does not commit to the execution: {exchange}"
            for name in ("height", "app_height"):
                if exchange.parameters.get(name, "latest") not in ("latest", execution[name]):
                    yield f"the execution has {name} {execution[name]}: {exchange}"


def check_single_execution(analysis: Analysis) -> Iterator[str]:
    hashes: dict[int, str] = {}
    for exchange in analysis.exchanges:
        if execution := get_execution(exchange):
            execution_hash = compute_execution_hash(execution)
            if hashes.setdefault(execution["app_height"], execution_hash) != execution_hash:
                yield f"app_height {execution['app_height']} has a second result: {exchange}"
    for (_, earlier), (height, later) in pairwise(sorted(analysis.executions.items())):
        if later["app_height"] <= earlier["app_height"]:
            yield f"height {height} has app_height {later['app_height']}, like an earlier block"


def check_result_proofs(analysis: Analysis) -> Iterator[str]:
    for exchange in analysis.exchanges:
        if not (execution := get_execution(exchange)):
            continue
        body, hashes = exchange.body, [compute_result_hash(result) for result in list_results(exchange)]
        if exchange.operation == "results" and compute_merkle_root(hashes) != execution["results_root"]:
            yield f"the results do not hash to results_root: {exchange}"
        if transaction_id := get_transaction_id(exchange):
            root = fold_audit_path(hashes[0], body["index"], execution["transaction_count"], body["path"])
            if (body["id"], root) != (transaction_id, execution["results_root"]):
                yield f"the result proof is invalid: {exchange}"


def check_ledger(analysis: Analysis) -> Iterator[str]:
    """Every result and every balance is what the chain implies, so each block was executed exactly once."""
    heights = {execution["app_height"]: height for height, execution in analysis.executions.items()}
    queries = defaultdict(list)
    for query in analysis.select_exchanges("query"):
        # Without a proof that names its block, a query's app_height cannot be placed in the chain.
        if query.body["code"] == 0:
            queries[heights.get(query.body["app_height"])].append(query)
    model, codes = LedgerModel(analysis.genesis["chain_id"], analysis.record.balances), {}
    for height, block in analysis.blocks.items():
        for transaction in block["transactions"]:
            codes[compute_transaction_id(transaction)] = model.execute_transfer(transaction["payload"])
        for query in queries[height]:
            if query.body["value"] != (expected := model.encode_account(query.parameters["request"]["data"])):
                yield f"the account is {query.body['value']} at height {height}, expected {expected}: {query}"
    for exchange in analysis.exchanges:
        for result in list_results(exchange):
            if result["code"] != codes.get(result["id"]):
                yield f"{result['id']} has code {result['code']}, expected {codes.get(result['id'])}: {exchange}"
