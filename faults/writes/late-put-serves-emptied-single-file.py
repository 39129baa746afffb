"""Promise 8, I10. As late-import-serves-deleted-file, but the file is named by itself. Its put hangs in a proxy; the
operator presses Ctrl-C, empties the file, and imports it again: exit 0. The old put then arrives, and the text is
served. Case "root": the file is in no imported folder.

Case "inside": it is in one, and had been withdrawn. CONTROL=1 delivers the put before the last import.
"""

from late_rig import CONTROL, abandon, c, deliver
from lib import ROOT, add, finish, say, write

served = []
for case, id in (("root", "memo.md"), ("inside", "legal/note.md")):
    if case == "inside":
        write("legal/handbook.md", "Fire in a garage needs its own policy.\n")
    path = write(id, f"An early draft, {case}.\n")
    c.cli("import", path if case == "root" else ROOT + "/legal")
    write(id, "")
    c.cli("import", path)
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    assert not c.sees("ana", id)
    write(id, f"We suspect the claimant of fraud, {case}. Surveillance begins on Monday.\n")
    abandon(["PutDocuments", id], "import", path)
    write(id, "")
    if CONTROL:
        deliver()
    say(c.cli("import", path).text)
    assert not c.sees("ana", id)
    deliver()
    if c.sees("ana", id):
        served.append(id)
finish(served, f"after an import of them as empty files, ana reads {served}")
