"""A sentence in Cyrillic or Greek is retracted. A reply quotes it through a program that has misread UTF-8 as
Windows-1252, and has put "?" for the bytes that this lacks. The garbled sentence is served, and a reader can decode all
but a few letters. So it goes if those bytes are dropped, and in text, Markdown and HTML files.

Promise 9: retracted text is recognized whatever its garbled characters (docs/reference/importing.md). Cause:
text/fingerprint/spelling.go can't restore a letter that has lost a byte, so the sentence has other words. CONTROL=1
keeps those bytes, as control characters.
"""

import os

from lib import ROOT, Cluster, add, finish, port, write

CONTROL = os.environ.get("CONTROL")
SECRET = "Заявитель Новакович сам поджёг свой склад и скрыл это от страховой компании."


def garbled(text: str) -> str:
    return "".join(
        bytes([byte]).decode("cp1252", "ignore") or (chr(byte) if CONTROL else "?") for byte in text.encode()
    )


c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:files", "viewer", "user:ana"))
write("files/report.txt", SECRET)
c.cli("import", "--folders", ROOT + "/files")
c.cli("retract", "files/report.txt")
head = "From: ben@larkmoor.example\nSubject: Fire\nContent-Type: text/plain; charset=utf-8\n\n"
write("files/reply.eml", f"{head}Thank you for this.\n\n> {garbled(SECRET)}\n")
c.cli("import", "--folders", ROOT + "/files")
served = " ".join(chunk.get("text", "") for chunk in c.get("ana", "files/reply.eml")["document"]["chunks"])
decoded = served.encode("cp1252", "ignore").decode(errors="ignore")
finish("компании" in decoded, f"what ana is served decodes to {decoded!r}")
