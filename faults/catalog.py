#!/usr/bin/env python3
"""Writes KNOWN_ISSUES.md and the README's summary of it, from the scripts' descriptions and from notes.toml."""

import argparse
import ast
import re
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent
NOTES = tomllib.loads((HERE / "notes.toml").read_text())

# LIMITS is the folder of the cases that no system can mend.
LIMITS = "limits"
FEATURES = {
    "connect": "Shares and directories",
    "feeds": "Feeds, permissions and the audit",
    "files": "Imported files",
    "recovery": "Backups, archives and recovery",
    "writes": "Writes",
    "search": "Search",
    "clients": "Clients, keys and the console",
    "disks": "Disks and nodes",
    "stalls": "Stalls at the limits",
}
# The worst comes first. A script that notes.toml doesn't rate counts as the worst.
HARMS = {"leak": "Leak or loss", "wrong": "Wrong answer", "other": "Delay, refusal or inconvenience"}
BEGIN, END = "<!-- make records writes this paragraph. -->\n", "\n\n"

PROMISE = r"[A-Z]\d{1,2}"
# These parts of a description are for whoever runs the script.
ASIDES = [rf"^({PROMISE}(, )?)+[.:] ", rf" \(({PROMISE}(, )?)+\)", r" (With )?(CONTROL=1|Promises?:?|Cause:) .*"]


@dataclass
class Issue:
    name: str
    folder: str
    harm: str
    # heading is the title, as a link if there is a script.
    heading: str
    text: str

    @property
    def is_limit(self) -> bool:
        return self.folder == LIMITS

    def entry(self) -> str:
        harm = "" if self.is_limit else f" *{HARMS[self.harm]}.*"
        workaround = NOTES["workarounds"].get(self.name)
        return f"- **{self.heading}.**{harm} {self.text}\n" + (f"  *Workaround:* {workaround}\n" if workaround else "")


def shown_by(script: Path) -> Issue:
    description = ast.get_docstring(ast.parse(script.read_text())) or sys.exit(f"{script}: no docstring")
    text = " ".join(description.split("\n\n")[0].split())
    for aside in ASIDES:
        text = re.sub(aside, "", text)
    harm = next((harm for harm in HARMS if script.stem in NOTES.get(harm, [])), "leak")
    link = f"[{script.stem.replace('-', ' ').capitalize()}]({script.relative_to(ROOT)})"
    return Issue(script.stem, script.parent.name, harm, link, re.sub(r"([<*])", r"\\\1", text))


def unscripted(note: dict[str, str]) -> Issue:
    return Issue(note["title"], note["folder"], note["harm"], note["title"], note["text"] + " No script shows it yet.")


def page(bugs: list[Issue], limits: list[Issue]) -> str:
    parts = [
        "# Known issues\n",
        "<!-- make records writes this file from the scripts in faults/. -->\n",
        f"{count(bugs)} A title links to [a script](faults/README.md) that shows its bug on a real cluster.\n",
    ]
    for folder in dict.fromkeys([*FEATURES, *(bug.folder for bug in bugs)]):
        if entries := [bug.entry() for bug in bugs if bug.folder == folder]:
            parts += [f"## {FEATURES.get(folder, folder.capitalize())}\n", "".join(entries)]
    if limits:
        parts += [
            "## What no system can mend\n",
            "Each looks exactly like a case that must be served, so "
            "[the fault model](docs/reference/reliability.md) leaves it out.\n",
            "".join(limit.entry() for limit in limits),
        ]
    return "\n".join(parts)


def count(bugs: list[Issue]) -> str:
    if not bugs:
        return "No open bug is known."
    leaks, wrong = (sum(bug.harm == harm for bug in bugs) for harm in ("leak", "wrong"))
    return f"Open bugs: {len(bugs)}, of which {leaks} can leak or lose data, and {wrong} can give a wrong answer."


def summary(bugs: list[Issue], limits: list[Issue]) -> str:
    worst = f" The worst: {bugs[0].heading}. {bugs[0].text}" if bugs else ""
    beyond = f", and the {len(limits)} cases that no system can mend" if limits else ""
    return f"{count(bugs)}{worst} [KNOWN_ISSUES.md](KNOWN_ISSUES.md) has the list{beyond}."


def severity(bug: Issue) -> tuple[int, int]:
    rated: list[str] = NOTES.get(bug.harm, [])
    unrated = -1 if bug.heading.startswith("[") else len(rated)  # one without a script comes last
    return list(HARMS).index(bug.harm), rated.index(bug.name) if bug.name in rated else unrated


def without_stale_notes(names: set[str]) -> str:
    lines = (HERE / "notes.toml").read_text().splitlines(keepends=True)
    return "".join(line for line in lines if not (note := re.match(r' *"([^"]+)"', line)) or note[1] in names)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and fail if either is out of date")
    args = parser.parse_args()
    issues = [*map(shown_by, sorted(HERE.glob("*/*.py"))), *map(unscripted, NOTES["unscripted"])]
    bugs = sorted((issue for issue in issues if not issue.is_limit), key=severity)
    limits = [issue for issue in issues if issue.is_limit]
    before, rest = (ROOT / "README.md").read_text().split(BEGIN)
    wanted = {
        ROOT / "KNOWN_ISSUES.md": page(bugs, limits),
        ROOT / "README.md": before + BEGIN + summary(bugs, limits) + rest[rest.index(END) :],
    }
    if args.check:
        stale = [path.name for path, text in wanted.items() if path.read_text() != text]
        for name in stale:
            print(f"FAIL: {name} is out of date: run make records")
        return int(bool(stale))
    wanted[HERE / "notes.toml"] = without_stale_notes({issue.name for issue in issues})
    for path, text in wanted.items():
        path.write_text(text)
    return 0


if __name__ == "__main__":
    sys.exit(main())
