"""P1 and P2: one chain of blocks, with valid certificates."""

from collections.abc import Iterator
from itertools import pairwise

from history.checks.analysis import Analysis, get_finality, get_level
from history.proofs.hashes import compute_block_hash, compute_chain_id, compute_merkle_root, compute_transaction_id
from history.proofs.verifier import InvalidProofError


def check_chain_id(analysis: Analysis) -> Iterator[str]:
    if compute_chain_id(analysis.genesis) != analysis.genesis["chain_id"]:
        yield "the genesis does not hash to its chain_id"


def check_certificates(analysis: Analysis) -> Iterator[str]:
    """Every certificate verifies with the keys of its epoch, and has the requested level."""
    for exchange in analysis.exchanges:
        if finality := get_finality(exchange):
            try:
                analysis.verifier.verify_finality(finality, get_level(exchange))
            except InvalidProofError as error:
                yield f"{error}: {exchange}"


def check_handovers(analysis: Analysis) -> Iterator[str]:
    for exchange in analysis.select_exchanges("epoch"):
        try:
            analysis.verifier.verify_handover(exchange.body)
        except InvalidProofError as error:
            yield f"{error}: {exchange}"
        if exchange.body["epoch"] != exchange.parameters["epoch"]:
            yield f"the response has epoch {exchange.body['epoch']}: {exchange}"


def check_agreement(analysis: Analysis) -> Iterator[str]:
    """All responses name the same block at each height."""
    headers = {height: block["header"] for height, block in analysis.blocks.items()}
    for exchange in analysis.exchanges:
        is_range = exchange.operation == "blocks" and exchange.status == 200
        for item in exchange.body if is_range else filter(None, [get_finality(exchange)]):
            if headers.setdefault(item["header"]["height"], item["header"]) != item["header"]:
                yield f"a second block has height {item['header']['height']}: {exchange}"


def check_bodies(analysis: Analysis) -> Iterator[str]:
    for exchange in analysis.select_exchanges("blocks"):
        for height, block in enumerate(exchange.body, exchange.parameters["from_height"]):
            header, ids = block["header"], [compute_transaction_id(item) for item in block["transactions"]]
            actual = (header["height"], header["transaction_count"], header["transactions_root"], block["block_hash"])
            if actual != (height, len(ids), compute_merkle_root(ids), compute_block_hash(header)):
                yield f"the block at height {height} does not match its header: {exchange}"


def check_chain(analysis: Analysis) -> Iterator[str]:
    """Every height that was ever shown is still served, and extends its parent in a later slot."""
    blocks = analysis.blocks
    top_height = len(analysis.first_times["preliminary"].times) - 1
    if missing_heights := [height for height in range(1, max(top_height, 1) + 1) if height not in blocks]:
        yield f"no node served {len(missing_heights)} blocks, from height {missing_heights[0]}"
        return
    genesis_block = {"block_hash": analysis.genesis["chain_id"], "header": {"slot": -1}}
    for parent, child in pairwise([genesis_block, *blocks.values()]):
        header = child["header"]
        if header["parent_hash"] != parent["block_hash"] or header["slot"] <= parent["header"]["slot"]:
            yield f"the block at height {header['height']} does not extend its parent"
