"""A name is taken out of a file on a share, by a program that sets all the file's dates back. The share's connector has
lost its `--state`. It reads the share, but leaves the old text served until its import, which may wait long for the
directory.

Promise: an edited file "is closed until its new text is loaded" (docs/reference/connect.md). Cause: filetree/copy.go,
editedSince, judges a file without a record only by its dates. It needs smbclient. CONTROL=1 lets the edit change the
date.
"""

import os
import shutil
import time

from share_rig import Shares

from domain import ADMIN_READS, PASSWORD, run
from lib import finish

s = Shares()
c = s.cluster


def set_dates_back() -> None:
    login = ["-s", s.domain.conf, "-U", f"PICKET\\Administrator%{PASSWORD}", "--use-kerberos=off"]
    run("smbclient", "//127.0.0.1/share", *login, "-c", "utimes note.txt" + " 2020:01:01-12:00:00" * 4)


s.write("files/note.txt", "The witness is Mrs Okafor of Elm Street.")
set_dates_back()
s.read()
assert "Okafor" in str(c.get("ana", "files/note.txt"))
s.directory.kill()
s.write("files/note.txt", "The witness is not to be named in this file.")
if not os.environ.get("CONTROL"):
    set_dates_back()
s.at_server(f"rules('claim.txt', 'D:P{ADMIN_READS}')")  # its closing shows that the share has been read
shutil.rmtree(c.dir + "/connect/files")
connector = s.domain.connect("files", "smb://127.0.0.1/share")
while c.sees("ana", "files/claim.txt"):
    assert connector.poll() is None
    time.sleep(0.1)
time.sleep(3)
assert connector.poll() is None
finish(
    "Okafor" in str(c.get("ana", "files/note.txt")),
    f"the share has been read, and ana finds {c.texts('ana', 'witness')}",
)
