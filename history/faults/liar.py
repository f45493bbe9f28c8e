"""A proxy that lies to the followers whose upstream it is."""

import asyncio
import contextlib
import random
import struct
import time

import aiohttp
from aiohttp import web

from history.cluster.cluster import Cluster
from history.cluster.network import ROUTER_ADDRESS
from history.record import Fault, Json
from history.workload.api import CONNECTION_ERRORS

PORT = 8700
URL = f"http://{ROUTER_ADDRESS}:{PORT}"
HEARTBEAT_FRAME = struct.pack("<IB", 1, 0)
LAG_S = 7
# freeze: only heartbeats. lag: valid frames, LAG_S late. corrupt: flipped bits. omit: missing frames.
# replay: earlier frames again. In every mode, nonce receipts are old ones, and submissions are dropped.
LIES = ("freeze", "lag", "corrupt", "omit", "replay")


class Liar:
    def __init__(self, cluster: Cluster, session: aiohttp.ClientSession, generator: random.Random) -> None:
        self.cluster, self.session, self.generator = cluster, session, generator
        self.lie: str | None = None
        self.old_receipt: Json = {"height": 1, "path": []}

    async def start_server(self) -> None:
        application = web.Application()
        application.router.add_get("/v1/replication/stream", self.relay_stream)
        application.router.add_route("*", "/{path:.*}", self.relay_request)
        runner = web.AppRunner(application, handler_cancellation=True)
        await runner.setup()
        await web.TCPSite(runner, ROUTER_ADDRESS, PORT).start()

    async def tell_lie(self, victim_names: list[str], generator: random.Random) -> None:
        lie, start = generator.choice(LIES), time.time()
        self.lie = lie
        try:
            await asyncio.sleep(generator.uniform(LAG_S, 2 * LAG_S))
        finally:
            self.lie = None
            self.cluster.record.faults += (Fault("lie", name, start, time.time(), detail=lie) for name in victim_names)

    def get_upstream_url(self, request: web.Request) -> str:
        return self.cluster.archives[0].url + request.path_qs

    async def relay_request(self, request: web.Request) -> web.Response:
        is_nonce = request.path.endswith("/nonces")
        if self.lie and is_nonce:
            # The receipt's height is recent, and its path belongs to another nonce.
            return web.json_response(
                {**self.old_receipt, "height": self.cluster.top_height - self.generator.randint(0, 40)}
            )
        if self.lie and request.path.startswith("/v1/transactions"):
            return web.json_response({"id": self.generator.randbytes(32).hex()}, status=202)
        url, headers = self.get_upstream_url(request), {"Content-Type": request.content_type}
        try:
            async with self.session.request(request.method, url, data=await request.read(), headers=headers) as reply:
                body = await reply.read()
                if is_nonce and reply.status == 200:
                    self.old_receipt = await reply.json()
                return web.Response(status=reply.status, body=body, content_type=reply.content_type)
        except CONNECTION_ERRORS:
            return web.Response(status=502)

    async def relay_stream(self, request: web.Request) -> web.StreamResponse:
        response = web.StreamResponse()
        with contextlib.suppress(*CONNECTION_ERRORS, ConnectionError, asyncio.IncompleteReadError):
            async with self.session.get(self.get_upstream_url(request)) as reply:
                response.set_status(reply.status)
                await response.prepare(request)
                await self.relay_frames(reply.content, response)
        return response

    async def relay_frames(self, source: aiohttp.StreamReader, response: web.StreamResponse) -> None:
        previous_frame, lag_s = HEARTBEAT_FRAME, 0.0
        while True:
            prefix = await source.readexactly(4)
            frame = prefix + await source.readexactly(int.from_bytes(prefix, "little"))
            lag_s = lag_s if self.lie else 0
            # Each frame is delayed a little, so the stream stays alive while it falls behind.
            while self.lie == "freeze" or (self.lie == "lag" and lag_s < LAG_S):
                await response.write(HEARTBEAT_FRAME)
                await asyncio.sleep(0.2)
                lag_s += 0.2
                if self.lie == "lag":
                    break
            await response.write(self.falsify_frame(frame, previous_frame))
            previous_frame = frame

    def falsify_frame(self, frame: bytes, previous_frame: bytes) -> bytes:
        if self.generator.random() < 0.7:
            return frame
        if self.lie == "corrupt":
            corrupted = bytearray(frame)
            corrupted[self.generator.randrange(4, len(frame))] ^= 1 << self.generator.randrange(8)
            return bytes(corrupted)
        return {"omit": b"", "replay": frame + previous_frame}.get(self.lie or "", frame)
