"""At 150M chunks, index nodes whose postings didn't quite fit in memory probably thrashed, and held up every search.
They now leave out text first, and say so. But this script has never been run, so that is unproven.

No fault. One index node runs under a memory limit that its heap and postings together pass by 5%. Searches by words
should slow down in proportion (here: at most threefold at the median, and none refused or partial), and `picket
status` should say that the node is short of memory.

It needs root, a cgroup hierarchy with the memory controller that it may write to (CGROUP, by default the root of
version 1 or 2), a TMPDIR on a real disk with 15 GB free, and about 8 GiB. It exits with 2 if it can't make its
group. It takes about ten minutes on 2 cores. CHUNKS (1,000,000 of the typed workload: about 0.9 GB of postings),
OVER (0.05) and RATE (30 a second) set the size. CONTROL=1 gives the node room.

Cause: index/shard/words_cached.go copied the largest segment's text before the other segments' lists, swept the rest
through a page cache that couldn't hold it, and read it by page faults on the searches' threads. Nothing counted
those.
"""

import atexit
import os
import re
import subprocess
import time
import urllib.request

from lib import PICKET, PROCESSES, Cluster, finish, port, say

CHUNKS, OVER, RATE = (
    os.environ.get("CHUNKS", "1000000"),
    float(os.environ.get("OVER", 0.05)),
    os.environ.get("RATE", "30"),
)
V1 = os.path.exists("/sys/fs/cgroup/memory/memory.limit_in_bytes")
LIMIT, SWAP = ("/memory.limit_in_bytes", "/memory.swappiness") if V1 else ("/memory.max", "/memory.swap.max")
NODE, group = (
    "index-0-0",
    os.path.join(os.environ.get("CGROUP", "/sys/fs/cgroup" + "/memory" * V1), f"picket-test-{os.getpid()}"),
)
os.mkdir(group)


def remove_group():
    c.kill(NODE)
    os.rmdir(group)


if not os.path.exists(group + LIMIT):
    os.rmdir(group)
    raise RuntimeError("the memory controller is not enabled for new groups")
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1", "--store-replicas", "1")
atexit.register(remove_group)
corpus = ["bench", "--chunks", CHUNKS, "--workload", "typed"]
c.cli(*corpus, "--load-only", timeout=3000)


def metric(name):
    text = urllib.request.urlopen(f"http://{c.nodes[NODE]['metrics_addr']}/metrics", timeout=30).read().decode()
    found = re.search(rf"^{name} (\S+)", text, re.M)
    return float(found[1]) if found else 0


def major_faults():
    return int(open(f"/proc/{c.processes[NODE].pid}/stat").read().rsplit(")", 1)[1].split()[9])


def run():
    """Returns the median in ms, and the failures."""
    faults, began = major_faults(), time.time()
    flags = [
        "--skip-load",
        "--rate",
        RATE,
        "--permission-rate",
        "10",
        "--document-rate",
        "5",
        "--folder-rate",
        "0",
        "--recall-samples",
        "0",
    ]
    out = c.cli(*corpus, *flags, "--warmup", "30s", "--duration", "40s", timeout=1500).text
    _, failed, median, _, p99 = re.search(r"^all kinds +(\d+) +(\d+) +(\S+) +(\S+) +(\S+)", out, re.M).groups()
    say(
        f"median {median} ms, p99 {p99} ms, {failed} failed, {(major_faults() - faults) / (time.time() - began):.0f} major faults a second"
    )
    return float(median), int(failed)


roomy = run()
needed = metric("picket_node_anonymous_bytes")  # with all of its postings copied
c.stop(NODE)
for folder, _, files in os.walk(c.data(NODE)):  # or the page cache would keep them, at another group's cost
    for name in files:
        file = os.open(os.path.join(folder, name), os.O_RDONLY)
        os.fsync(file)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)
limit = int(needed * 2 if os.environ.get("CONTROL") else needed / (1 + OVER))
open(group + LIMIT, "w").write(str(limit))
if os.path.exists(group + SWAP):
    open(group + SWAP, "w").write("0")
inside = [
    "sh",
    "-c",
    f'echo $$ > {group}/cgroup.procs && exec "$@"',
    "sh",
    PICKET,
    "node",
    "--dir",
    c.dir,
    "--name",
    NODE,
]
c.processes[NODE] = subprocess.Popen(inside, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
PROCESSES.append(c.processes[NODE])
c.healthy("170s")
short = run()
status = c.cli("status", check=False).text
says = bool(re.search("memory", status))
finish(
    short[1] > 0 or short[0] > 3 * roomy[0] or not says and not os.environ.get("CONTROL"),
    f"it needs {needed / 2**20:.0f} MiB and has {limit / 2**20:.0f}: the median went from {roomy[0]} to {short[0]} ms, {short[1]} searches failed, "
    f"{metric('picket_index_uncopied_bytes') / 2**20:.0f} MiB have no copy, and status {'says so' if says else 'says nothing'}",
)
