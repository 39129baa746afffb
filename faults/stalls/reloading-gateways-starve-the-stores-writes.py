"""While gateways load their mirrors, as after an upgrade, the permission store serves their scans as fast as it can,
eight pages at once for each, and its one applying thread gets what is left. Writes that it kept up with easily then
pile up, and revocations take seconds. Index nodes that start scan in the same way.

Promise: "No flood holds up a revocation" (docs/architecture.md); a revocation's acknowledgment in 3 s at worst, and
a rolling upgrade at 1.25 times the healthy figures (targets.md). Cause: store/serve.go, scan, which has no limit and
no priority; consistency/mirror/load.go, maxLoaders.

The store has one core and 2M relationships. 96 callers make and move folders through one gateway as fast as they are
answered, and the script counts those writes while four other gateways load, and while none does. CONTROL=1 restarts
no gateway. It needs 8 cores.
"""

import asyncio
import json
import os
import time

from lib import Cluster, add, finish, port

cpus = sorted(os.sched_getaffinity(0))
assert len(cpus) >= 8, "needs 8 cores"
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "5", "--store-replicas", "1", start=False)
loaders, own, rest = c.names("gateway")[1:], cpus[1:3], cpus[3:10]


def start(*names):
    for n in names:
        os.sched_setaffinity(0, cpus[:1] if n.startswith("permissions") else own if n == "gateway-0" else rest)
        c.start(n)
    os.sched_setaffinity(0, own)


start(*c.nodes)
c.healthy()
c.stop(*loaders, "index-0-0")
for batch in range(200):
    c.perms(
        *[add(f"doc:claim-{batch}-{i}-letter-to-the-insured", "parent", f"folder:f{i % 100}") for i in range(10000)]
    )
c.perms(*[add(f"folder:{side}{i + 1}", "parent", f"folder:{side}{i}") for i in range(30) for side in "ab"])
host, api = c.nodes["gateway-0"]["url"].split("//")[1].split(":")
answered, done = [0], []


async def call(link, *changes):
    body = json.dumps({"changes": changes, "allow_unknown": True}).encode()
    link[1].write(
        f"POST /picket.v1.PermissionService/WritePermissions HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.key}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        + body
    )
    head = (await link[0].readuntil(b"\r\n\r\n")).decode().lower()
    return json.loads(await link[0].readexactly(int(head.split("content-length: ")[1].split()[0])))


async def write(caller):
    link = await asyncio.open_connection(host, api)
    for n in range(100000):
        if done:
            return
        reply = await call(link, add(f"folder:m{caller}-{n // 2}", "parent", f"folder:{'ab'[n % 2]}30"))
        answered[0] += "token" in reply


def loads():
    return sum(open(os.path.join(c.dir, n + ".log")).read().count("loaded the mirror") for n in loaders)


async def rate(until, most):
    before, began = answered[0], time.time()
    while time.time() - began < most and not until():
        await asyncio.sleep(0.05)
    return (answered[0] - before) / (time.time() - began), time.time() - began


async def main():
    writers = asyncio.gather(*[write(i) for i in range(96)])
    await asyncio.sleep(5)
    quiet = [(await rate(lambda: False, 4))[0]]
    if not os.environ.get("CONTROL"):
        for n in loaders:
            if os.path.exists(saved := os.path.join(c.data(n), "mirror")):
                os.remove(saved)
        start(*loaders)
    loaded = loads()
    await asyncio.sleep(1.5)
    busy, took = await rate(lambda: loads() > loaded, 4 if os.environ.get("CONTROL") else 10)
    if not os.environ.get("CONTROL"):
        c.kill(*loaders)
    await asyncio.sleep(1)
    quiet.append((await rate(lambda: False, 4))[0])
    done.append(1)
    await writers
    return min(quiet), busy, took


quiet, busy, took = asyncio.run(main())
assert took > 1, "the gateways loaded too quickly to tell"
finish(
    busy < 0.45 * quiet,
    f"the store took {quiet:.0f} writes a second by itself, and {busy:.0f} during {took:.0f} s of the gateways' loading",
)
