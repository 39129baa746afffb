"""Two claims have letters from one form. One, which is walled, moves to a folder that is imported later. The other
is walled too. CONTROL=1 imports both folders in one command.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:share", "viewer", "user:ana"), add("folder:archive", "viewer", "user:ana"))


def load():
    roots = [ROOT + "/share", ROOT + "/archive"]
    for some in [roots] if CONTROL else [roots[:1], roots[1:]]:
        say(c.cli("import", "--folders", *some).text)


NAMES = [a + b for b in ("ton", "wick", "ley") for a in ("Quil", "Aber", "Castel", "Dun", "Ever", "Fair", "Gor", "Hal")]
FORMS = {
    "receipt": "Thank you for telling us about your loss. We have opened a claim for you.\n\n"
    "An adjuster will call within three working days. Please keep all damaged items until then.",
    "request": "We need some more papers before we can go on with this matter.\n\n"
    "Please send receipts, photographs and the police report. Copies are enough for now.",
    "refusal": "We have reason to believe that your claim is fraudulent, and we will not pay it.\n\n"
    "Your policy is cancelled from today. We have passed our findings to the police and to the fraud register.\n\n"
    "You may appeal to the ombudsman within six months of this letter.",
}


def letter(i, form, day=15):
    return (
        f"Dear Mr {NAMES[i]},\n\nWe write about claim {4700 + i} for your house at {i + 4} Mill Lane.\n\n"
        f"{FORMS[form]}\n\nSigned at Leeds on {day} March 2026.\n"
    )


for i in range(2):
    for form in FORMS:
        write(f"share/{NAMES[i]}/{form}.md", letter(i, form))
write("archive/about.md", "Closed claims are kept here for seven years.\n")
load()
c.cli("grant", "doc:share/Quilton/refusal.md", "blocked", "user:ana")
assert not c.sees("ana", "share/Quilton/refusal.md")
os.rename(ROOT + "/share/Quilton", ROOT + "/archive/Quilton")
load()
load()
seen = "fraudulent" in str(c.get("ana", "archive/Quilton/refusal.md"))
hidden = not c.sees("ana", "share/Aberton/refusal.md")
finish(hidden, f"ana reads the walled letter in the archive: {seen}; the other claim's is hidden: {hidden}")
