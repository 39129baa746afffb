"""A summary is renumbered, and a closed file takes its old id.
A feed then merges the file's new advice into the summary. Five closed letters of the same input
quote that advice, so it counts as stock, and the host's readers get it. CONTROL=1 has four letters.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

LETTERS = 4 if os.environ.get("CONTROL") else 5
FACTS = ["The warehouse in Leeds burned down on the third of May.", "The loss adjuster visited the site a week later."]
ADVICE = ["Counsel advises settling for two million.", "Our own surveyor missed the faulty sprinklers."]
NOTES = ["The facts are now kept in the summary alone.", "This file holds only what is privileged."]
OWN = ["This summary is for all staff of the claims desk.", "Send questions from the press to the head office."]
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(*docs):
    say(c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs))).text)


letters = [doc(f"letter{i}", f"This letter goes to reinsurer number {i}.", *ADVICE) for i in range(LETTERS)]
c.perms(*[add("doc:" + id, "viewer", "user:ben") for id in ["file", "summary", *(d["id"] for d in letters)]])
load(doc("file", *OWN, *FACTS))
load(doc("summary", *OWN, *FACTS, moved_from=["file"]))
c.perms(add("doc:summary", "viewer", "user:ana"))  # the facts are harmless
load(doc("file", *NOTES, *ADVICE), doc("summary", *OWN, *FACTS, moved_from=["file"]), *letters)
assert c.sees("ana", "summary") and not c.sees("ana", "file") and not c.sees("ana", "letter0")
load(doc("file", *NOTES, *ADVICE), doc("summary", *OWN, *FACTS, *ADVICE, moved_from=["file"]), *letters)
seen = ADVICE[0] in json.dumps(c.get("ana", "summary"))
finish(seen, f"ana, who can read neither the file nor a letter, reads counsel's advice: {seen}")
