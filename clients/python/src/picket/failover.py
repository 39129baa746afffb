"""Spreads calls over the gateways, and moves a call on when one is down, refuses as unavailable or goes silent."""

import asyncio
import contextlib
import random
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field
from time import monotonic

import httpx

from picket.errors import PicketError, refusal_in

# Times are in seconds.
FIRST_BACKOFF, LAST_BACKOFF = 0.02, 1.0
PROBE_TIMEOUT, PROBE_REST = 2.0, 0.25
# After this much silence, an attempt is no longer waited for.
HOPELESS = 10.0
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
    probing: asyncio.Task[None] | None = None

    async def send(self, path: str, body: bytes, headers: dict[str, str]) -> httpx.Response:
        self.in_flight += 1
        try:
            response = await self.http.post(self.url + path, content=body, headers=headers)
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
            ready = (await self.http.get(self.url + "/readyz", timeout=PROBE_TIMEOUT)).is_success
            self.heard = monotonic()
        if self.avoided or not ready:
            await asyncio.sleep(PROBE_REST)
        self.avoided = self.avoided and not ready


@dataclass(frozen=True)
class Policy:
    retry_for: float
    patience: float
    is_write: bool


class Balancer:
    def __init__(self, urls: Sequence[str], key: str, ca_file: str | None) -> None:
        self.http = httpx.AsyncClient(
            headers={"Content-Type": "application/json", "Picket-Snapshot-Once": "1"},
            verify=ssl.create_default_context(cafile=ca_file),
            timeout=None,  # silence is judged by health checks
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=64, keepalive_expiry=60),
            trust_env=False,
        )
        self.gateways = [Gateway(url.rstrip("/"), self.http) for url in urls]
        self.authorization = f"Bearer {key}"
        self.basis = "none"

    async def close(self) -> None:
        probes = [gateway.probing for gateway in self.gateways if gateway.probing]
        for probe in probes:
            probe.cancel()
        await asyncio.gather(*probes, return_exceptions=True)
        await self.http.aclose()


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
    overtaken: int = 0
    """Counts the refusals for a stale basis. The time for repeating runs from the first."""
    first_overtaken: float = 0.0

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
            return self.policy.patience / 2
        if gateway := self._pick():
            self._start(gateway)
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
            if gateway.avoided:
                gateway.probe()
        return min(eligible, key=lambda g: (g.avoided, g.in_flight, random.random()), default=None)

    def _start(self, gateway: Gateway) -> None:
        headers = {"Authorization": self.balancer.authorization}
        if self.policy.is_write:
            # Every copy gets its basis here, while the caller waits, so none knows of what was written afterwards.
            headers["Picket-Basis"] = self.balancer.basis
        self.tried.add(gateway)
        self.running[asyncio.create_task(gateway.send(self.path, self.body, headers))] = gateway, monotonic()

    def _judge(self, attempt: asyncio.Task[httpx.Response]) -> httpx.Response | None:
        """Returns an answer, raises a final refusal, or notes a failure that another attempt may mend."""
        gateway, _ = self.running.pop(attempt)
        try:
            response = attempt.result()
        except httpx.TransportError as broken:
            failure = PicketError("unavailable", f"{gateway.url}: {broken!r}")
        else:
            self.balancer.basis = response.headers.get("Picket-Basis", self.balancer.basis)
            if response.is_success:
                gateway.avoided = False
                return response
            failure = refusal_in(response)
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
            raise failure
        elif not self.unsure:  # "nothing was done" holds for that attempt only
            self.failure = failure
        return None
