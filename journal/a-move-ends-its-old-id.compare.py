"""Loads seeded feeds with an earlier release, and compares each user and id before and after the upgrade, and in a restore.

PYTHONPATH=faults PICKET=bin/picket PREVIOUS=EARLIER_BINARY python journal/a-move-ends-its-old-id.compare.py FIRST_SEED FEEDS
"""

import json
import os
import random
import sys

import lib
from lib import PICKET, Cluster, add, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
USERS = ("ana", "ben")
lib.PICKET = os.environ["PREVIOUS"]
HAS_TIMES = not os.environ.get("UNDATED")  # releases up to 0.2.0 lack moved_at
c = Cluster(port(7400), *SMALL)
c.perms(*(add("folder:f", "viewer", "user:" + user) for user in USERS))


class Feed:
    def __init__(self, seed):
        self.r, self.name, self.made, self.now, self.ids = random.Random(seed), f"s{seed}-", 0, {}, set()
        for _ in range(4):
            self.give(self.fresh(), [self.sentence(), self.sentence()], [], 0)

    def fresh(self):
        self.made += 1
        return f"{self.name}{self.made}"

    def sentence(self):
        return " ".join(f"w{self.r.getrandbits(24):x}" for _ in range(9)) + "."

    def give(self, id, text, origins, day):
        more = {"moved_from": origins} if origins else {}
        if day and HAS_TIMES:
            more["moved_at"] = f"2026-01-0{day}T00:00:00Z"
        self.now[id] = (text, doc(id, *text, **more))
        self.ids.add(id)
        return self.now[id][1]

    def night(self, day):
        a, b = self.r.sample(sorted(self.now), 2)
        first, second = self.now.pop(a)[0], self.now[b][0]
        kinds = ["rename", "edit and rename", "split", "split in place", "merge in place"] + [
            "swap",
            "newcomer",
        ] * HAS_TIMES
        match self.r.choice(kinds) if len(first) > 1 and len(self.now) > 1 else "rename":
            case "rename":
                return [self.give(self.fresh(), first, [a], day)]
            case "edit and rename":
                return [self.give(self.fresh(), [*first, self.sentence()], [a], day)]
            case "split":
                return [self.give(self.fresh(), part, [a], day) for part in (first[:1], first[1:])]
            case "split in place":
                return [self.give(a, first[:1], [a], day), self.give(self.fresh(), first[1:], [a], day)]
            case "merge in place":
                return [self.give(b, first + second, [a, b], day)]
            case "swap":
                return [self.give(a, second, [b], day), self.give(b, first, [a], day)]
        return [self.give(self.fresh(), first, [a], day), self.give(a, [self.sentence(), self.sentence()], [], day)]


def load(lines, **options):
    return c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)), **options)


def readers(cluster):
    return {(user, id) for id in ids for user in USERS if cluster.sees(user, id)}


feeds = [Feed(int(sys.argv[1]) + i) for i in range(int(sys.argv[2]))]
for day in range(6):
    lines = [line for f in feeds for line in (f.night(day) if day else [line for _, line in f.now.values()])]
    c.perms(*(add("doc:" + line["id"], "parent", "folder:f") for line in lines))
    load(lines)
    walled = [f.r.choice(sorted(f.ids)) for f in feeds if f.r.random() < 0.3]
    if walled:
        c.perms(*(add("doc:" + id, "blocked", "user:ben") for id in walled))
ids, present = {id for f in feeds for id in f.ids}, {id for f in feeds for id in f.now}
before = readers(c)
backup = write("x", "") + "-backup"
c.cli("backup", backup)
c.stop(*c.nodes)
lib.PICKET = PICKET
c.start(*c.nodes)
c.healthy()
during = readers(c)
say(c.cli("upgrade", "finalize", "--preview").text[:900])
refusal = load([doc("new", "Text.", moved_from=[min(ids)])], check=False).text
assert "upgrade finalize" in refusal or during != before, refusal  # a store of 0.2.0 raises itself as it starts
c.cli("upgrade", "finalize")
after = readers(c)
listed = {held["object"][4:] for q in json.loads(c.cli("review", "--json").text) for held in q["held"]}
other = Cluster(port(7400) + 50, *SMALL, name="other")
other.cli("restore", backup)
other.cli("release", "--accept-gap", check=False)
other.cli("release", "--old-cluster-is-off", "--accept-gap", check=False)
other.healthy()
restored = readers(other)
tonight = load([line for f in feeds for _, line in f.now.values()], check=False).text
again = readers(c)
lost = {id for _, id in before - after}
say(
    f"{len(ids)} ids, {len(present)} present; pairs: {len(before)} before, {len(during)} during, {len(after)} after, {len(restored)} restored"
)
say(
    f"present ids that lost: {len(lost & present)}, of them listed {len(lost & present & listed)};",
    f"after the feed's whole file: {len({id for _, id in before - again} & present)}; old ids served: {len({id for _, id in again} - present)}",
)
say(tonight[:300])
finish(
    (during | after | restored) - before or after != restored or lost & present - listed,
    "somebody has gained, or lost a present id unlisted",
)
