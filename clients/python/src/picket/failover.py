"""Spreads calls over the gateways, and moves a call on when one is down, refuses as unavailable or goes silent."""

import asyncio
import contextlib
import functools
import random
import ssl
import uuid
from collections.abc import AsyncGenerator, Sequence
from dataclasses import dataclass, field
from time import monotonic

import httpx

from picket.errors import PicketError, refusal_in

# Times are in seconds.
FIRST_BACKOFF, LAST_BACKOFF = 0.02, 1.0
PROBE_TIMEOUT, PROBE_REST, STALLED_REST = 2.0, 0.25, 0.01
# After this much silence, an attempt is no longer waited for.
HOPELESS = 10.0
# An attempt is overdue after the least time, and a second more for so many bytes, since a large write takes long.
LEAST_OVERDUE, MOST_OVERDUE, BYTES_A_SECOND = 10.0, 300.0, 4096
# A write is repeated with a newer basis for this long, even if retry_for is shorter.
LEAST_REBASING = 10.0
LEAST_REPEATS = 3  # of an overtaken write, however long its attempts take


@dataclass(eq=False)
class Gateway:
    url: str
    http: httpx.AsyncClient
    in_flight: int = 0
    heard: float = 0.0
    avoided: bool = False
    stalled: bool = False
    """It was waiting unusually long for a store at its last health check."""
    embeds: bool = False
    probing: asyncio.Task[None] | None = None

    async def send(self, via: httpx.AsyncClient, path: str, body: bytes, headers: dict[str, str]) -> httpx.Response:
        self.in_flight += 1
        try:
            response = await via.post(self.url + path, content=body, headers=headers)
        finally:
            self.in_flight -= 1
        self.heard = monotonic()
        return response

    def probe(self) -> None:
        """Starts a health check, which tells a gateway that is busy from one that is paused or cut off."""
        if self.probing is None or self.probing.done():
            self.probing = asyncio.create_task(self._probe())

    async def _probe(self) -> None:
        ready = False
        with contextlib.suppress(httpx.TransportError):
            answer = await self.http.get(
                self.url + "/readyz", headers={"Picket-Fails-Over": "1"}, timeout=PROBE_TIMEOUT
            )
            ready, self.embeds, self.heard = answer.is_success, "Picket-Embeds" in answer.headers, monotonic()
            self.stalled = "Picket-Stalled" in answer.headers
        if self.avoided or not ready:
            await asyncio.sleep(PROBE_REST)
        elif self.stalled:
            await asyncio.sleep(STALLED_REST)
        self.avoided = self.avoided and not ready


def _burden(gateway: Gateway) -> tuple[bool, bool, int, float]:
    return gateway.avoided, gateway.stalled, gateway.in_flight, random.random()


@dataclass(frozen=True)
class Policy:
    retry_for: float
    patience: float
    is_write: bool


class Balancer:
    """The connections of one event loop, and what they have shown of the gateways."""

    def __init__(self, urls: Sequence[str], key: str, trusted: ssl.SSLContext) -> None:
        def pool(idle: int) -> httpx.AsyncClient:
            return httpx.AsyncClient(
                headers={"Content-Type": "application/json", "Picket-Snapshot-Once": "1"},
                verify=trusted,
                timeout=None,  # silence is judged by health checks
                limits=httpx.Limits(max_connections=None, max_keepalive_connections=idle, keepalive_expiry=60),
                trust_env=False,
            )

        self.http = pool(64)
        self.fresh = pool(0)
        """Makes a new connection for each request."""
        self.gateways = [Gateway(url.rstrip("/"), self.http) for url in urls]
        self.authorization = f"Bearer {key}"
        self.basis = "none"

    async def close(self) -> None:
        probes = [gateway.probing for gateway in self.gateways if gateway.probing]
        for probe in probes:
            probe.cancel()
        await asyncio.gather(*probes, return_exceptions=True)
        await self.http.aclose()
        await self.fresh.aclose()


class Balancers:
    """Has a Balancer for each event loop, since a connection works only on the loop that made it."""

    def __init__(self, urls: Sequence[str], key: str, ca_file: str | None) -> None:
        self._make = functools.partial(Balancer, urls, key, ssl.create_default_context(cafile=ca_file))
        self._open: dict[asyncio.AbstractEventLoop, tuple[Balancer, AsyncGenerator[None, None]]] = {}

    async def current(self) -> Balancer:
        loop = asyncio.get_running_loop()
        if loop not in self._open:
            for ended in [other for other in list(self._open) if other.is_closed()]:
                self._open.pop(ended, None)
            balancer = self._make()
            lifetime = _close_with_loop(balancer)
            self._open[loop] = balancer, lifetime
            await anext(lifetime)
        return self._open[loop][0]

    async def close(self) -> None:
        """Closes this loop's connections. Those of another end with it."""
        if opened := self._open.pop(asyncio.get_running_loop(), None):
            await opened[1].aclose()


async def _close_with_loop(balancer: Balancer) -> AsyncGenerator[None, None]:
    """asyncio.run closes unfinished generators as it ends, which is the only notice that it gives."""
    try:
        yield
    finally:
        await balancer.close()


@dataclass
class Call:
    """One request on its way. It asks the gateways in rounds, each at most once a round.

    An attempt at a silent gateway isn't cancelled when the next begins: whichever answers first wins.
    """

    balancer: Balancer
    policy: Policy
    path: str
    body: bytes
    began: float = field(default_factory=monotonic)
    running: dict[asyncio.Task[httpx.Response], tuple[Gateway, float]] = field(default_factory=dict)
    tried: set[Gateway] = field(default_factory=set)
    backoff: float = FIRST_BACKOFF
    failure: PicketError | None = None
    unsure: bool = False
    """An attempt has failed in a way that may have taken effect."""
    reached: bool = False
    """Such an attempt had a connection."""
    last_sent: float = 0.0
    copies: int = 0
    """Counts the attempts that were made since the one before was overdue: its connection may be dead."""
    overtaken: int = 0
    """Counts the refusals for a stale basis. The time for repeating runs from the first."""
    first_overtaken: float = 0.0
    name: str = field(default_factory=lambda: uuid.uuid4().hex)
    """Stands in for the request id of a write that has none."""

    async def run(self) -> httpx.Response:
        try:
            while True:
                pause = self._advance()
                if not self.running:
                    await asyncio.sleep(pause)
                    continue
                done, _ = await asyncio.wait(self.running, timeout=pause, return_when=asyncio.FIRST_COMPLETED)
                for attempt in done:
                    if response := self._judge(attempt):
                        return response
        finally:
            for attempt in self.running:
                attempt.cancel()
                attempt.add_done_callback(lambda ended: ended.cancelled() or ended.exception())

    def _advance(self) -> float:
        """Starts an attempt if one is called for, and returns how long to wait before looking again."""
        silence = self._watch()
        if silence < self.policy.patience:
            if monotonic() - self.last_sent > self._overdue() * 2**self.copies:
                self.copies += 1
                self._start(min(self.balancer.gateways, key=_burden), self.balancer.fresh)
            self._evade_stall()
            return self.policy.patience / 2
        if gateway := self._pick():
            self._start(gateway, self.balancer.http)
            return self.policy.patience / 2
        if monotonic() - self.began <= self.policy.retry_for:
            self.tried.clear()
            self.backoff = min(2 * self.backoff, LAST_BACKOFF)
            return random.uniform(self.backoff / 2, self.backoff)
        if silence < HOPELESS:
            return self.policy.patience
        if self.failure is None or self.policy.is_write and self.running and not self.unsure:
            raise PicketError("unavailable", "no gateway answers")
        raise self.failure

    def _evade_stall(self) -> None:
        """Repeats a read that waits only at stalled gateways, if there is a sound one."""
        if self.policy.is_write or not all(gateway.stalled for gateway, _ in self.running.values()):
            return
        if (gateway := self._pick()) and not gateway.avoided and not gateway.stalled:
            self._start(gateway, self.balancer.http)

    def _overdue(self) -> float:
        """A put that may be waiting for its vectors gets longer than a gateway gives it: a copy is embedded too."""
        if self.path.endswith("/PutDocuments") and any(gateway.embeds for gateway in self.balancer.gateways):
            return MOST_OVERDUE
        return min(LEAST_OVERDUE + len(self.body) / BYTES_A_SECOND, MOST_OVERDUE)

    def _watch(self) -> float:
        """Checks on the gateways that hold an attempt, and returns the shortest of their silences."""
        shortest = max(HOPELESS, self.policy.patience)
        for gateway, sent in self.running.values():
            silence = monotonic() - max(sent, gateway.heard)
            gateway.avoided = gateway.avoided or silence >= self.policy.patience
            if silence >= self.policy.patience / 4:
                gateway.probe()
            shortest = min(shortest, silence)
        return shortest

    def _pick(self) -> Gateway | None:
        busy = self.tried | {gateway for gateway, _ in self.running.values()}
        eligible = [gateway for gateway in self.balancer.gateways if gateway not in busy]
        for gateway in eligible:
            if gateway.avoided or gateway.stalled:
                gateway.probe()
        return min(eligible, key=_burden, default=None)

    def _start(self, gateway: Gateway, via: httpx.AsyncClient) -> None:
        headers = {"Authorization": self.balancer.authorization}
        if self.policy.is_write:
            # Every copy gets its basis here, while the caller waits, so none knows of what was written afterwards.
            headers["Picket-Basis"] = self.balancer.basis
            headers["Picket-Call"] = self.name
        self.tried.add(gateway)
        self.last_sent = monotonic()
        self.running[asyncio.create_task(gateway.send(via, self.path, self.body, headers))] = gateway, self.last_sent

    def _judge(self, attempt: asyncio.Task[httpx.Response]) -> httpx.Response | None:
        """Returns an answer, raises a final refusal, or notes a failure that another attempt may mend."""
        gateway, _ = self.running.pop(attempt)
        try:
            response = attempt.result()
        except httpx.TransportError as broken:
            failure = PicketError("unavailable", f"{gateway.url}: {broken!r}")
            self.reached = self.reached or not isinstance(broken, httpx.ConnectError)
        else:
            self.balancer.basis = response.headers.get("Picket-Basis", self.balancer.basis)
            if response.is_success:
                gateway.avoided = "Picket-Avoid" in response.headers  # it has stepped aside
                return response
            failure = refusal_in(response)
            self.reached = self.reached or failure.code == "unavailable"
        gateway.avoided = failure.code == "unavailable"
        if failure.reason == "STALE_BASIS":
            self.overtaken += 1
            if self.overtaken == 1:
                self.first_overtaken = monotonic()
            rebasing = monotonic() - self.first_overtaken
            if self.overtaken <= LEAST_REPEATS or rebasing <= max(self.policy.retry_for, LEAST_REBASING):
                self.tried.discard(gateway)
            self.failure = PicketError("unavailable", "other writes to the same things kept getting in first")
        elif failure.code == "unavailable":
            if failure.reason or not self.unsure:  # a gateway's own refusal says more than a broken connection
                self.failure = failure
            self.unsure = True
        elif failure.code != "resource_exhausted" or not self.policy.is_write:
            raise self._in_doubt(failure)
        elif not self.unsure:  # "nothing was done" holds for that attempt only
            self.failure = failure
        return None

    def _in_doubt(self, refusal: PicketError) -> PicketError:
        """A refusal that comes before the store can know a write for a repeat says nothing of the other attempts."""
        is_early = refusal.code in ("unauthenticated", "permission_denied") or refusal.reason == "EMBEDDING_FAILED"
        if self.policy.is_write and is_early and (self.reached or self.running):
            cause = f"{refusal.code} {refusal.reason}"
            return PicketError("unavailable", f"an attempt may have taken effect, and its repeat was refused: {cause}")
        return refusal
