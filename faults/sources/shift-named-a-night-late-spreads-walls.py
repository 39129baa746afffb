"""Ten records, each walled against another user, shift to the next id. The feed names moved_from a night later. Each id
gets the walls of all before it, not just those of its new text. CONTROL=1 names the shift as it happens.
"""

import json
import os
import random

from lib import Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
IDS = range(11)


def text(record):
    words = random.Random(record).sample(range(10**6), 30)
    return " ".join("The " + " ".join(f"w{word}x" for word in words[i : i + 10]) + "." for i in (0, 10, 20))


def load(shift, named):
    docs = [doc(f"r{i}", text(100 + i - shift), moved_from=[f"r{i - 1}"] if named and i else []) for i in IDS]
    rows = "".join(json.dumps(each) + "\n" for each in docs[: 10 + shift])
    say(c.cli("import", "--source", "feed", write("feed.jsonl", rows)).text)


c.perms(*[add("folder:open", "viewer", f"user:u{i}") for i in IDS])
c.perms(*[add(f"doc:r{i}", "parent", "folder:open") for i in IDS])
load(0, False)
c.perms(*[add(f"doc:r{i}", "blocked", f"user:u{i}") for i in range(10)])
load(1, CONTROL)
load(1, True)
walls = {(user, i) for user in range(10) for i in IDS if not c.sees(f"u{user}", f"r{i}")}
due = {(user, user + step) for user in range(10) for step in (0, 1)}
assert due <= walls, due - walls
finish(walls != due, f"{len(walls)} walls, where {len(due)} are due")
