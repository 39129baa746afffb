"""O12 ("interrupted commands can be repeated"). `shard add` is killed while its write of the placement waits for a
leader that pauses for half a second, and is run again at once. The first one's write lands, and the second exits with
1: "another command has changed the placement".

CONTROL=1 lets the leader answer before the second run.
"""

import json
import os
import signal
import subprocess
import time

from lib import PICKET, PROCS, Cluster, doc, finish, port, say

c = Cluster(port(32400), "--shards", "1", "--replicas", "1", "--gateways", "1")
c.put(*[doc(f"d{i}", f"text {i}") for i in range(200)])
failed = []


def known():
    return [n["name"] for n in json.load(open(c.dir + "/cluster.json"))["nodes"]]


def run():
    PROCS.append(
        subprocess.Popen(
            [PICKET, "shard", "add", "--dir", c.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
    )
    return PROCS[-1]


for _attempt in range(4):
    leader = next(
        each.split()[0] for each in c.healthy().stdout.splitlines() if each.startswith("versions") and "leader" in each
    )
    before = known()
    first = run()
    while known() == before and first.poll() is None:
        time.sleep(0.0005)
    time.sleep(0.1)
    first.send_signal(signal.SIGSTOP)
    c.start(*[n for n in known() if n not in c.procs])
    time.sleep(2)
    c.pause(leader)
    first.send_signal(signal.SIGCONT)
    time.sleep(0.25)
    first.kill()
    first.wait()
    if os.environ.get("CONTROL"):
        c.resume(leader)
        time.sleep(1)
    second = run()
    time.sleep(0.25)
    c.resume(leader)
    time.sleep(1)
    c.start(*[n for n in known() if n not in c.procs])  # if the first had finished, the second adds another shard
    text = second.communicate(timeout=90)[0].replace("\n", " ")
    say(second.returncode, text)
    if "another command" in text:
        failed.append(text)
        break
finish(failed, f"the repeated command said: {failed}")
