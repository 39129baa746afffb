"""While more grants and moves come than the permission store can apply, a revocation waits for all that came before it:
hundreds of them, and thousands with several gateways. Small writes share one first-come queue, in the gateway's lane
and in the leader's log, so when the store falls behind for any reason, revocations are as late as everything else.

Promise: "No flood holds up a revocation" (docs/architecture.md, Overload); a revocation's acknowledgment in 3 s at
worst (targets.md). Cause: gateway/write/write.go, commit (one lane, Changes, for all small writes);
store/replica/admission.go, takeTurns.

600 callers of one key each grant again as soon as they are answered. The script counts the grants that are
acknowledged while a revocation waits. CONTROL=1 has 8 callers.
"""

import asyncio
import json
import os
import statistics
import time

from lib import Cluster, add, finish, port, remove

cpus = sorted(os.sched_getaffinity(0))
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1", "--store-replicas", "1", start=False)
for n in c.nodes:
    os.sched_setaffinity(0, cpus[:1] if n.startswith("permissions") else cpus[1:5])
    c.start(n)
os.sched_setaffinity(0, cpus[1:5])
c.healthy()
host, api = c.nodes["gateway-0"]["url"].split("//")[1].split(":")
callers, answered = 8 if os.environ.get("CONTROL") else 600, [0]


async def call(link, *changes):
    body = json.dumps({"changes": changes, "allow_unknown": True}).encode()
    link[1].write(
        f"POST /picket.v1.PermissionService/WritePermissions HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.key}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        + body
    )
    head = (await link[0].readuntil(b"\r\n\r\n")).decode().lower()
    return json.loads(await link[0].readexactly(int(head.split("content-length: ")[1].split()[0])))


async def grant(caller, until):
    link, n = await asyncio.open_connection(host, api), 0
    while time.time() < until:
        n += 1
        reply = await call(
            link,
            add(f"folder:f{caller}-{n}", "parent", "folder:deep30"),
            add(f"folder:f{caller}-{n}", "viewer", f"user:u{caller}"),
        )
        if "token" in reply:
            answered[0] += 1
        else:
            await asyncio.sleep(0.1)


async def main():
    until, link, passed = time.time() + 12, await asyncio.open_connection(host, api), []
    grants = asyncio.gather(*[grant(i, until) for i in range(callers)])
    await asyncio.sleep(2)
    for i in range(15):
        before, began = answered[0], time.time()
        assert "token" in (reply := await call(link, remove(f"doc:d{i}", "viewer", "user:ana"))), reply
        if time.time() < until:
            passed.append((answered[0] - before, time.time() - began))
        await asyncio.sleep(0.1)
    await grants
    return passed


c.perms(*[add(f"folder:deep{i + 1}", "parent", f"folder:deep{i}") for i in range(30)])
passed = asyncio.run(main())
ahead, took = statistics.median(p[0] for p in passed), statistics.median(p[1] for p in passed)
finish(
    ahead > 250,
    f"with {callers} callers granting, {ahead:.0f} grants were acknowledged while the usual revocation waited, for {took * 1000:.0f} ms",
)
