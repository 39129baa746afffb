"""Imports one page, as HTML or as Chromium prints it."""

import os
import subprocess

from lib import ROOT, Cluster, port, write


def served(body: str, printed: bool = False) -> str:
    """Returns the text that a reader gets."""
    name, page = "a.pdf" if printed else "a.html", "<!doctype html><meta charset=utf-8>" + body
    os.mkdir(ROOT + "/files")
    source = write("a.html" if printed else "files/a.html", page)
    if printed:
        flags = ["--headless", "--disable-gpu", "--disable-background-networking", "--no-first-run"]
        flags += ["--no-sandbox"] * (os.geteuid() == 0)
        flags += [f"--user-data-dir={ROOT}/browser", "--no-pdf-header-footer", f"--print-to-pdf={ROOT}/files/{name}"]
        subprocess.run(["chromium", *flags, source], check=True, capture_output=True)
    c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
    c.cli("import", "--folders", ROOT + "/files")
    c.cli("grant", "folder:files", "viewer", "user:ana")
    return "\n\n".join(chunk["text"] for chunk in c.get("ana", "files/" + name)["document"]["chunks"])
