"""Once the mirror's write lock takes longer to get than the gap between the stores' polls, every read on that gateway
waits about 64 times that long. The mirror takes the polls' replies from a queue of 64, oldest first, with the lock
for each, and drops the newest when it is full. On a gateway whose processors are full the lock takes 10 to 30 ms,
which is the second that searches spent in "the recheck" at full size.

Promise: the p99 at peak (targets.md); a read waits for its fence, and not for a queue of old replies. Cause:
consistency/mirror/follower.go, poll and takeReplies (maxPolled).

So as not to depend on a machine's speed, the script slows the lock with reads: a steady stream of them, for a user
who is in 100,000 groups. It times other users' reads, in units of one such read. CONTROL=1 changes no permissions
meanwhile.
"""

import asyncio
import json
import os
import statistics
import time

from lib import Cluster, add, doc, finish, port, within_limits

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "2")
for batch in range(10):
    within_limits(c.perms(*[add(f"group:g{batch}-{i}", "member", "user:wide") for i in range(10000)], check=False))
c.perms(add("doc:d", "viewer", "user:ana"))
c.put(doc("d", "flood claim"))


def check(user):
    began = time.time()
    c.get(user, "d")
    return 1000 * (time.time() - began)


hold = statistics.median(check("wide") for _ in range(21)) - statistics.median(check("nobody") for _ in range(21))
assert hold > 2, f"a wide read takes only {hold:.1f} ms"

idle, waits = [[], []], []


async def call(method, body, gw=0):
    began, body = time.time(), json.dumps(body).encode()
    link = (
        idle[gw].pop()
        if idle[gw]
        else await asyncio.open_connection(*c.nodes[f"gateway-{gw}"]["url"].split("//")[1].split(":"))
    )
    link[1].write(
        f"POST /picket.v1.{method} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.key}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        + body
    )
    head = (await link[0].readuntil(b"\r\n\r\n")).decode().lower()
    await link[0].readexactly(int(head.split("content-length: ")[1].split()[0]))
    idle[gw].append(link)
    return 1000 * (time.time() - began)


async def steadily(rate, do):
    began, calls = time.time(), []
    for n in range(int(12 * rate)):
        await asyncio.sleep(max(0, began + n / rate - time.time()))
        calls.append(asyncio.create_task(do(n)))
    return (await asyncio.gather(*calls))[len(calls) // 3 :]


def read(user):
    return call("SearchService/GetDocument", {"user": user, "document_id": "d"})


async def main():
    def changes(n):
        return call("PermissionService/WritePermissions", {"changes": [add(f"doc:w{n}", "viewer", "user:bo")]}, gw=1)

    return await asyncio.gather(
        steadily(300, lambda n: read(f"u{n}")),
        steadily(2000 / hold, lambda n: read("wide")),
        steadily(0.1 if os.environ.get("CONTROL") else 300, changes),
    )


usual = statistics.median(asyncio.run(main())[0])
finish(
    usual > 20 * hold,
    f"a wide read takes {hold:.0f} ms, and other users' reads usually took {usual:.0f} ms: {usual / hold:.0f} times that",
)
