"""Replays a git history of Markdown files through the importer, night by night, and prints the rate of questions.

    export PICKET=bin/picket PYTHONPATH=faults
    python3 internal/lab/imports/replay_history.py GIT_DIR SHARE daily|unattended [SEED]

SHARE of the files, and of the smaller folders, get a restriction within 20 nights of their birth. No file keeps its
inode. The truth is rough: git's renames (40% alike), and long sentences that one file alone had and that enter another
as they leave it. Answered daily, a question is kept where that says so, and otherwise released, as stock if five files
have all of its traces.
"""

import collections
import functools
import json
import os
import random
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from typing import Any

from lib import PICKET, ROOT, Cluster, add, port, say

GIT, SHARE, IS_ATTENDED = sys.argv[1], float(sys.argv[2]), sys.argv[3] == "daily"
rand = random.Random(int(sys.argv[4]) if len(sys.argv) > 4 else 0)
MOST_NIGHTS = int(os.environ.get("NIGHTS", 10_000))
FRONT_MATTER = re.compile(r"\A---\s*\n.*?\n---\s*\n", re.DOTALL)  # some is malformed, and none is text
EMPTY_TREE = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"

Pair = tuple[str, str]
Night = tuple[dict[str, str], list[str], list[Pair]]


def git(*args: str) -> bytes:
    return subprocess.check_output(["git", "--git-dir", GIT, *args])


def is_document(path: str) -> bool:
    return path.endswith(".md") and "/." not in "/" + path


def read_nights() -> list[Night]:
    """Returns each night's written files, deleted files and renames, by id."""
    days = {}
    for line in git("log", "--first-parent", "--reverse", "--format=%cs %H").decode().splitlines():
        day, commit = line.split()
        days[day] = commit
    nights: list[Night] = []
    before = EMPTY_TREE
    for commit in days.values():
        fields = iter(git("diff-tree", "-r", "-z", "-M40%", before, commit).decode().split("\0")[:-1])
        written, deleted, renames = {}, [], []
        for head in fields:
            _, mode, _, blob, status = head.split()
            old = next(fields)
            new = next(fields) if status[0] == "R" else old
            if status[0] in "RD" and is_document(old):
                deleted.append("share/" + old)
            if status[0] != "D" and is_document(new) and mode.startswith("100"):
                text = git("cat-file", "blob", blob).decode(errors="replace").replace("\0", "")
                written["share/" + new] = FRONT_MATTER.sub("", text)
                if status[0] == "R" and is_document(old):
                    renames.append(("share/" + old, "share/" + new))
        if written or deleted:
            nights.append((written, deleted, renames))
        before = commit
        if len(nights) == MOST_NIGHTS:
            break
    return nights


def long_sentences(text: str) -> set[str]:
    folded = (re.sub(r"\W+", "", s).lower() for s in re.split(r"(?<=[.!?])\s+|\n\s*\n|\n(?=\s*[-*+|#])", text))
    return {s for s in folded if len(s) >= 60}


def folders_of(id: str) -> Iterator[str]:
    while id := os.path.dirname(id):
        yield id


def true_restrictions(id: str) -> set[str]:
    return set().union(truth["doc:" + id], *(truth["folder:" + f] for f in folders_of(id)))


def restrictions(ids: list[str]) -> dict[str, set[str]]:
    """Returns what the cluster has on each id, in the labels that restrict gives."""
    found: dict[str, set[str]] = {id: set() for id in ids}
    if not ids:
        return found
    reply = c.call("LoadService/DescribeAccess", {"objects": ["doc:" + id for id in ids]})
    rules = {o["object"]: o for o in reply["objects"]}
    for id in ids:
        rule = rules["doc:" + id]
        while rule:
            found[id] |= {*rule.get("blocked", []), *(["level"] if rule.get("level") else [])}
            rule = rules.get(rule.get("parent"))
    for doc in c.call("LoadService/DescribeDocuments", {"documentIds": list(ids)}).get("documents", []):
        found[doc["id"]] |= {"expiry"} if doc.get("expiresAt") else set()
        found[doc["id"]] |= {"retraction"} if doc.get("retracted") or doc.get("retractedChunks") else set()
        if not doc.get("withdrawn") and not doc.get("movedTo"):
            loaded.add(doc["id"])
    return found


def restrict(object: str, kind: str) -> None:
    id = object.split(":", 1)[1]
    if kind == "wall":
        kind = f"user:w{rand.randrange(50)}"
        c.perms(add(object, "blocked", kind))
    elif kind == "level":
        c.perms({"setLevel": {"object": object, "level": 2}})
    elif kind == "retraction":
        c.retract(id)
    else:
        c.call("DocumentService/SetExpiry", {"documentIds": [id], "expiresAt": "2200-01-01T00:00:00Z"})
    truth[object].add(kind)


def load() -> None:
    command = ("import", "--folders", "--max-removals", "100000", ROOT + "/share")
    result = c.cli(*command, check=False)
    if result.returncode and "--as-of" in result.text:  # a revert looks like a stale copy
        count["refused as stale"] += 1
        time.sleep(1)
        result = c.cli(*command, "--as-of", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), check=False)
    if result.returncode:
        count["imports that failed"] += 1
        if "waits until" not in result.text:
            print(result.text[-300:], file=sys.stderr)


@functools.cache
def cells_of(path: str, _night: int) -> set[int]:
    printed = json.loads(subprocess.check_output([PICKET, "explain", "--json", "--traces", path]))
    return {int(t["trace"], 16) for t in printed if t["kind"] == "cell"}


def is_only_by_cells(suspicion: dict[str, Any]) -> bool:
    path, shared = os.path.join(ROOT, suspicion["taker"][4:]), suspicion.get("traces", [])
    return bool(shared) and os.path.isfile(path) and all(int(t["hash"]) in cells_of(path, night) for t in shared)


def review(related: set[Pair]) -> None:
    """Counts the night's new questions, and answers them if somebody does."""
    held_tonight, innocent, by_sentences = set(), set(), set()
    for question in c.call("ReviewService/ListQuestions", {}).get("questions", []):
        verdicts = {}
        for item in question["held"]:
            suspicion = item["suspicion"]
            pair = (suspicion["giver"], suspicion["taker"])
            verdicts[item["object"]] = pair in related
            if pair in asked:
                continue
            asked.add(pair)
            count["because " + suspicion["reason"].removeprefix("REASON_").lower()] += 1
            held_tonight.add((question["name"], pair[1]))
            if pair not in related:
                innocent.add(pair[1])
            if not is_only_by_cells(suspicion):
                by_sentences.add(pair[1])
        if not IS_ATTENDED:
            continue
        shared = [t for item in question["held"] for t in item["suspicion"].get("traces", [])]
        answers = {question["name"]: all(verdicts.values())} if len(set(verdicts.values())) == 1 else verdicts
        for name, keep in answers.items():
            stock = not keep and bool(shared) and all(t.get("files", 0) >= 5 for t in shared)
            answer = {"name": name, "verdict": "VERDICT_KEEP" if keep else "VERDICT_RELEASE", "stock": stock}
            if name == question["name"] or not any(t == name for _, t in related) or keep:
                c.call("ReviewService/AnswerQuestion", answer, check=False)
    count["questions"] += len({name for name, _ in held_tonight})
    count["held"] += len({taker for _, taker in held_tonight})
    count["held, unrelated"] += len(innocent - {taker for _, taker in related})
    count["held only by cells"] += len({taker for _, taker in held_tonight} - by_sentences)


def summarize(so_far: int) -> None:
    loaded.clear()
    has = restrictions(sorted(live))
    count["files at the end"] = len(live)
    count["restricted beyond the truth at the end"] = sum(bool(has[id] - true_restrictions(id)) for id in live)
    count["unloaded at the end"] = len(live.keys() - loaded)
    say(f"{so_far} nights:", json.dumps(dict(sorted(count.items()))))
    say(
        "per 1,000 changed files:",
        *(f"{k} {1000 * count[k] / count['changed files']:.1f};" for k in ("questions", "held", "held, unrelated")),
    )


nights = read_nights()
every_id = {id for written, _, _ in nights for id in written}
folder_sizes = collections.Counter(f for id in every_id for f in folders_of(id))
c = Cluster(port(24000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(*(add("group:staff", "member", f"user:w{n}") for n in range(50)), add("folder:share", "viewer", "group:staff"))
count: collections.Counter[str] = collections.Counter()
truth: dict[str, set[str]] = collections.defaultdict(set)
live: dict[str, set[str]] = {}
# A file's place is a list of its one id, which its renames change and its deletion empties.
places: dict[str, list[str]] = {}
due: dict[int, list[tuple[list[str], str]]] = collections.defaultdict(list)
known_folders: set[str] = set()
loaded: set[str] = set()
asked: set[Pair] = set()
related: set[Pair] = set()

for night, (written, deleted, renames) in enumerate(nights):
    sentences = {id: long_sentences(text) for id, text in written.items()}
    gained = {id: new - live.get(id, set()) for id, new in sentences.items()}
    holders = collections.defaultdict(list)
    for id, had in live.items():
        for s in had.intersection(set().union(*gained.values())):
            holders[s].append(id)
    moves = {
        (giver, id)
        for id, new in gained.items()
        for s in new
        for giver in holders[s]
        if len(holders[s]) == 1 and s not in sentences.get(giver, set() if giver in deleted else {s})
    } - set(renames)
    for old, new in [*renames, *moves]:
        related.add(("doc:" + old, "doc:" + new))
        related.update(("folder:" + a, "folder:" + b) for a, b in zip(folders_of(old), folders_of(new), strict=False))

    before = restrictions(sorted({old for old, _ in [*renames, *moves]}))  # an answer may have lifted what is true
    for id in [*deleted, *written]:
        if os.path.exists(path := os.path.join(ROOT, id)):
            os.remove(path)
        live.pop(id, None)
    for id, text in written.items():
        os.makedirs(os.path.dirname(path := os.path.join(ROOT, id)), exist_ok=True)
        with open(path, "w") as file:
            file.write(text)
    live.update(sentences)
    load()

    loaded.clear()
    has = restrictions(sorted(written))
    owed = [
        (kind, old, new, true_restrictions(old) & before[old])
        for kind, pairs in (("renames", renames), ("moves", moves))
        for old, new in pairs
    ]
    for kind, old, new, labels in owed:
        if labels - true_restrictions(new):
            count[kind] += 1
            if labels - has[new] and new in loaded:
                count["missed " + kind] += 1
                print(f"night {night}: {old} to {new} lacks {labels - has[new]}", file=sys.stderr)
    for kind, _, new, labels in owed:  # a miss is counted once, and a moved sentence retracts only its own chunk
        truth["doc:" + new] |= (labels & has[new]) - ({"retraction"} if kind == "moves" else set())
    review(related)
    if night:
        count["changed files"] += len(written) + len(deleted) - len(renames)

    moved = {new: places[old] for old, new in renames if old in places}
    for id in deleted:
        places.pop(id, [""])[0] = ""
    for id in sorted(written):
        if id in moved:
            places[id] = moved[id]
            places[id][0] = id
        elif id not in places:
            places[id] = [id]
            if rand.random() < SHARE:
                kind = rand.choice(["wall", "wall", "level", "retraction", "expiry"])
                due[night + rand.choice([0, rand.randrange(20)])].append((places[id], kind))
        for folder in set(folders_of(id)) - known_folders:
            known_folders.add(folder)
            if folder_sizes[folder] < len(every_id) / 5 and rand.random() < SHARE:
                restrict("folder:" + folder, rand.choice(["wall", "wall", "level"]))
    for (id,), kind in due.pop(night, []):
        if id:
            restrictions([id])
        if id in loaded:
            restrict("doc:" + id, kind)
    if (night + 1) % 200 == 0 or night + 1 == len(nights):
        summarize(night + 1)
