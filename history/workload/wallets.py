"""The clients that submit transfers."""

import asyncio
import itertools
import random
import time
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from history.cluster.node import Node
from history.options import Options
from history.proofs.ledger import ACCOUNT_LAYOUT, Signer
from history.record import LEVELS, Json
from history.workload.api import Api

WALLET_COUNT = 16
INITIAL_BALANCE = 10_000
BATCH_INTERVAL_S = 0.2
BATCH_SIZES = (1, 3, 10, 10, 30, 100)
BATCH_LIFETIME_MS = 60_000
# Short lifetimes race with their own expiry.
WALLET_LIFETIMES_MS = (-200, 100, 300, 700, 1500, 4000, 15_000, 60_000, 119_000)
ORDERED_SENDER_COUNT = 24
RESEND_DELAY_S = 0.5
# It outlasts an outage and the backlog after it.
ORDERED_LIFETIME_MS = 110_000
# The cycles may end well after duration_s, and the scenarios follow them.
OVERTIME_S = 480


@dataclass(frozen=True)
class Signers:
    wallets: list[Signer]
    # Each sends one batch, once. So nothing but the cluster can reorder, replace or lose its transfers.
    batch_senders: list[Signer]
    # Each sends consecutive batches to one node, in one scenario.
    ordered_senders: list[Signer]

    def get_balances(self) -> dict[str, int]:
        signers = (*self.wallets, *self.batch_senders, *self.ordered_senders)
        return {signer.account: INITIAL_BALANCE for signer in signers}


def create_signers(options: Options) -> Signers:
    generator = options.create_random("keys")
    count = WALLET_COUNT + int((options.duration_s + OVERTIME_S) / BATCH_INTERVAL_S) + ORDERED_SENDER_COUNT
    signers = [Signer(Ed25519PrivateKey.from_private_bytes(generator.randbytes(32))) for _ in range(count)]
    return Signers(signers[:WALLET_COUNT], signers[WALLET_COUNT:-ORDERED_SENDER_COUNT], signers[-ORDERED_SENDER_COUNT:])


def create_transaction(payload: str, lifetime_ms: int) -> Json:
    return {"payload": payload, "expires_at_ms": int(time.time() * 1000) + lifetime_ms}


async def run_wallet(api: Api, signer: Signer, recipients: list[str], generator: random.Random) -> None:
    """Reads its account from any node, and sends transfers to any nodes: also stale, conflicting and repeated ones."""
    chain_id = api.cluster.record.genesis["chain_id"]
    while True:
        await asyncio.sleep(generator.uniform(0.05, 0.5))
        request = {"path": "/account", "data": signer.account, "prove": generator.random() < 0.5}
        query = await api.send_request("query", generator.choice(api.cluster.nodes), request=request)
        if query.status != 200 or query.body["code"] != 0:
            continue
        balance, nonce = ACCOUNT_LAYOUT.unpack(bytes.fromhex(query.body["value"]))
        submissions = []
        for _ in range(generator.choice((1, 1, 1, 2))):
            amount = generator.choice((1, 1, 50, balance // 2 + 1, balance + 1))
            payload = signer.sign_transfer(chain_id, generator.choice(recipients), amount, nonce)
            transaction = create_transaction(payload, generator.choice(WALLET_LIFETIMES_MS))
            for node in generator.sample(api.cluster.nodes, generator.choice((1, 1, 3))):
                wait: Json = {"wait": generator.choice(LEVELS), "timeout_ms": generator.choice((300, 3000, 10_000))}
                if wait["wait"] != "preliminary" and generator.random() < 0.5:
                    wait["result"] = True
                submissions.append(api.send_request("submit", node, request=transaction, **wait))
        await asyncio.gather(*submissions)


async def send_batches(api: Api, signers: Signers, generator: random.Random) -> None:
    chain_id = api.cluster.record.genesis["chain_id"]
    async with asyncio.TaskGroup() as tasks:
        for signer in signers.batch_senders:
            await asyncio.sleep(BATCH_INTERVAL_S)
            recipient, nonces = generator.choice(signers.wallets).account, range(generator.choice(BATCH_SIZES))
            payloads = (signer.sign_transfer(chain_id, recipient, 1, nonce) for nonce in nonces)
            batch = [create_transaction(payload, BATCH_LIFETIME_MS) for payload in payloads]
            tasks.create_task(api.send_request("batch", generator.choice(api.cluster.nodes), request=batch))


def create_transfers(api: Api, signers: Signers, signer: Signer, nonces: range) -> list[Json]:
    chain_id, recipient = api.cluster.record.genesis["chain_id"], signers.wallets[0].account
    payloads = (signer.sign_transfer(chain_id, recipient, 1, nonce) for nonce in nonces)
    return [create_transaction(payload, ORDERED_LIFETIME_MS) for payload in payloads]


async def send_ordered_batches(api: Api, signers: Signers, node: Node, batch_size: int, interval_s: float) -> None:
    """Spends one account through `node`. It resends from the first entry without an id, before any later transfer."""
    signer = signers.ordered_senders.pop()
    for nonce in range(0, INITIAL_BALANCE - batch_size + 1, batch_size):
        batch = create_transfers(api, signers, signer, range(nonce, nonce + batch_size))
        while batch:
            response = await api.send_request("batch", node, request=batch, sender=signer.account)
            if response.status == 200:
                batch = batch[sum(1 for _ in itertools.takewhile(lambda entry: "id" in entry, response.body)) :]
            await asyncio.sleep(RESEND_DELAY_S if batch else interval_s)
