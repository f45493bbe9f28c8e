"""An HTTP client that adds every exchange to the record."""

import asyncio
import json
import time

import aiohttp

from history.cluster.cluster import Cluster
from history.cluster.node import Node
from history.record import NO_RESPONSE, Exchange, Json

# The path of each operation. Parameters that it does not name go into the query, except for those in LOCAL_PARAMETERS.
PATHS = {
    "status": "/v1/status",
    "latest": "/v1/finality/latest",
    "finality": "/v1/finality/{height}",
    "audit": "/v1/finality/{height}",
    "blocks": "/v1/blocks",
    "epoch": "/v1/epochs/{epoch}",
    "lookup": "/v1/transactions/{id}",
    "lookup_in_block": "/v1/blocks/{height}/transactions/{id}",
    "result": "/v1/blocks/{height}/results/{id}",
    "results": "/v1/blocks/{height}/results",
    "execution": "/v1/executions/{app_height}",
    "submit": "/v1/transactions",
    "batch": "/v1/transactions/batch",
    "query": "/v1/query",
}
# `request` is the body of a POST. The others only inform the checks.
LOCAL_PARAMETERS = ("request", "saved_finality", "sender")
READ_TIMEOUT_S = 5
CONNECTION_ERRORS = (aiohttp.ClientError, TimeoutError)


class Api:
    def __init__(self, cluster: Cluster, session: aiohttp.ClientSession) -> None:
        self.cluster, self.session = cluster, session

    async def send_request(self, operation: str, node: Node, **parameters: Json) -> Exchange:
        path = PATHS[operation]
        query = {
            name: str(value).lower()
            for name, value in parameters.items()
            if name not in LOCAL_PARAMETERS and f"{{{name}}}" not in path
        }
        method, url = "POST" if "request" in parameters else "GET", node.url + path.format(**parameters)
        start, generation, status, body = time.time(), node.generation, NO_RESPONSE, None
        try:
            async with (
                asyncio.timeout(READ_TIMEOUT_S + parameters.get("timeout_ms", 0) / 1000),
                self.session.request(method, url, params=query, json=parameters.get("request")) as response,
            ):
                body, status = await response.json(), response.status
        except CONNECTION_ERRORS:
            pass
        finally:
            # A cancelled submission may have arrived, so it is recorded too.
            known_generation = generation if generation == node.generation else None
            exchange = Exchange(operation, node.name, known_generation, parameters, start, time.time(), status, body)
            self.cluster.record.exchanges.append(exchange)
        if operation == "status" and generation == node.generation and node.process:
            node.status = body if status == 200 else None
        return exchange

    async def read_stream(self, node: Node, level: str, from_height: int) -> int:
        """Records the events of one connection, and returns the height after the last one."""
        generation, next_height = node.generation, from_height
        url = f"{node.url}/v1/finality/stream?level={level}&from_height={from_height}"
        timeout = aiohttp.ClientTimeout(connect=READ_TIMEOUT_S, sock_read=READ_TIMEOUT_S)
        try:
            async with self.session.get(url, timeout=timeout) as response:
                async for line in response.content:
                    if not line.startswith(b"data: ") or "error" in (body := json.loads(line[len("data: ") :])):
                        continue
                    now, parameters = time.time(), {"level": level, "height": next_height}
                    self.cluster.record.exchanges.append(
                        Exchange("stream", node.name, generation, parameters, now, now, response.status, body)
                    )
                    next_height = body["header"]["height"] + 1
                    self.cluster.top_height = max(self.cluster.top_height, body["header"]["height"])
        except CONNECTION_ERRORS:
            pass
        return next_height
