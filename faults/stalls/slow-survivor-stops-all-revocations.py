"""With a minority of the permission store down, one survivor that applies a little less than is offered stops nearly
all writes, also another caller's revocations. The leader logs whatever comes, however far behind the majority is.
Once the lag passes the callers' patience they repeat, with the same request_id. Each repeat is a new log entry, so
the lag runs away.

Promise: "No flood holds up a revocation" (docs/architecture.md, Overload); a revocation's acknowledgment in 3 s at
worst (targets.md). Cause: store/replica/admission.go, takeTurns: small writes are not paced by what a majority has
applied, and only bulk writes go through answerRepeat.

One of three replicas is killed, and a follower shares a core with busy loops. One key offers OVER (1.2) times what
that follower was found to apply, half of it removals, with 1,024 under way at most. Its callers wait PATIENCE (1)
seconds for an answer; with 60 they repeat only what a gateway refuses. A second key revokes twice a second.
CONTROL=1 kills no replica.
"""

import asyncio
import collections
import json
import os
import random
import re
import resource
import subprocess
import sys
import time
import urllib.request
import uuid

from lib import PROCESSES, Cluster, add, finish, port, remove, say


def setting(name, default):
    return float(os.environ.get(name, default))


GATEWAYS, LASTS, JUDGED = 4, setting("LASTS", 40), 15
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
cpus = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cpus[1:])
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", str(GATEWAYS), "--store-replicas", "3")
busy_key, other_key = (
    c.cli("key", "create", "--scope", "permissions,search", name).stdout.strip() for name in ("busy", "other")
)
c.perms(*[add(f"folder:deep{i + 1}", "parent", f"folder:deep{i}") for i in range(30)])


def metric(node, name):
    text = urllib.request.urlopen(f"http://{c.nodes[node]['metrics_addr']}/metrics", timeout=20).read().decode()
    return float(re.search(rf"^picket_store_{name}(?:{{.*}})? (\S+)", text, re.M)[1])


leader, slow, spare = sorted(c.names("permissions"), key=lambda n: -metric(n, "leader"))
idle, count, serial = [[] for _ in range(GATEWAYS)], collections.Counter(), iter(range(10**9))


async def call(method, body, key, patience):
    g, body, link = random.randrange(GATEWAYS), json.dumps(body).encode(), None

    async def exchange():
        link[1].write(
            f"POST /picket.v1.{method} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {key}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
        head = (await link[0].readuntil(b"\r\n\r\n")).decode().lower()
        return json.loads(await link[0].readexactly(int(head.split("content-length: ")[1].split()[0])))

    try:
        link = (
            idle[g].pop()
            if idle[g]
            else await asyncio.open_connection(*c.nodes[f"gateway-{g}"]["url"].split("//")[1].split(":"))
        )
        reply = await asyncio.wait_for(exchange(), patience)
        idle[g].append(link)
        return reply
    except (TimeoutError, OSError, EOFError):
        if link:
            link[1].close()
        return {"code": "unavailable", "message": "no answer"}


async def change(changes, key, patience):
    body = {"changes": changes, "allow_unknown": True, "request_id": uuid.uuid4().hex}
    while "token" not in (reply := await call("PermissionService/WritePermissions", body, key, patience)):
        assert reply["code"] in ("unavailable", "resource_exhausted"), reply
        count["repeated"] += 1
        await asyncio.sleep(random.uniform(0.05, 0.15))


async def ordinary(patience=60):
    n = next(serial)
    count["begun"] += 1
    await change(
        [(remove if n % 2 else add)(f"folder:f{n}-{i}", "parent", "folder:deep30") for i in range(2)],
        busy_key,
        patience,
    )
    count["acknowledged"] += 1


async def capacity(seconds):
    until, before = time.time() + seconds, count["acknowledged"]

    async def caller():
        while time.time() < until:
            await ordinary()

    await asyncio.gather(*[caller() for _ in range(64)])
    return (count["acknowledged"] - before) / (time.time() - until + seconds)


async def main():
    await capacity(6)  # past the first flushes, after which a write costs more
    for task in os.listdir(f"/proc/{c.processes[slow].pid}/task"):
        os.sched_setaffinity(int(task), cpus[:1])
    for _ in range(int(setting("BUSY", 15))):
        PROCESSES.append(
            subprocess.Popen(
                [sys.executable, "-c", "import time\nend = time.time() + 200\nwhile time.time() < end: pass"]
            )
        )
        os.sched_setaffinity(PROCESSES[-1].pid, cpus[:1])
    c.pause(spare)
    await capacity(2)
    can = await capacity(6)
    c.resume(spare) if os.environ.get("CONTROL") else c.kill(spare)
    slots, began, revocations, tasks, samples = asyncio.Semaphore(int(setting("SLOTS", 1024))), time.time(), [], [], []

    async def write():
        async with slots:
            await ordinary(setting("PATIENCE", 1))

    async def search():
        reply = await call(
            "SearchService/Search", {"user": f"user:u{random.randrange(99)}", "text": "hello"}, busy_key, 10
        )
        count["search refused: " + re.sub(r"\d+", "N", reply["message"])[:110] if "code" in reply else "searched"] += 1

    async def revoke():
        revocations.append(times := [time.time(), None])
        await change([remove(f"doc:d{len(revocations)}", "viewer", "user:ana")], other_key, 60)
        times[1] = time.time()

    async def offer(do, rate):
        n = 0
        while (now := time.time() - began) < LASTS:
            while n < now * rate:
                n += 1
                tasks.append(asyncio.create_task(do()))
            await asyncio.sleep(0.005)

    async def sample():
        for at in range(0, int(LASTS) + 1, 5):
            await asyncio.sleep(began + at - time.time())
            now, counts = time.time(), count.copy()
            logged, applied = await asyncio.gather(*[asyncio.to_thread(metric, n, "revision") for n in (leader, slow)])
            samples.append((now, counts, logged, applied))
            if at:
                then, earlier, line, a = samples[-2]
                say(
                    f"{at} s: logged {(logged - line) / (now - then):.0f}/s, applied {(applied - a) / (now - then):.0f}/s, lag {logged - applied:.0f};",
                    {k: round(v / (now - then)) for k, v in (counts - earlier).items()},
                )

    await asyncio.gather(
        offer(write, can * setting("OVER", 1.2)), offer(search, setting("SEARCHES", 50)), offer(revoke, 2), sample()
    )
    worst = max((ended or time.time()) - asked for asked, ended in revocations)
    for task in tasks:
        if task.done():
            task.result()
        task.cancel()
    first, last = samples[-1 - JUDGED // 5], samples[-1]

    def rate(n):
        return n / (last[0] - first[0])

    done = last[1] - first[1]
    return (
        can,
        rate(done["acknowledged"]),
        rate(done["begun"]),
        rate(last[2] - first[2]),
        rate(last[3] - first[3]),
        last[2] - last[3],
        worst,
    )


can, acknowledged, begun, logged, applied, lag, worst = asyncio.run(main())
# While it compacts, the slow replica applies as little as half of what it was found to.
finish(
    acknowledged < 0.7 * max(can / 3, min(can, applied)) or worst > 3,
    f"the slow replica can apply {can:.0f} writes/s; in the last {JUDGED} s, {acknowledged:.0f}/s were acknowledged, and "
    f"{begun:.0f} new ones/s made {logged:.0f} entries/s; it applied {applied:.0f}/s, and ended {lag:.0f} behind; another key's slowest revocation took {worst:.1f} s",
)
