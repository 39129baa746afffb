#!/usr/bin/env python3
"""Lists the journal's entries by area, in README.md and bugs/README.md."""

import re
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
MARKER = "<!-- make records writes the rest. -->\n"
NAME_WEIGHT, TITLE_WEIGHT = 12, 6

# An entry belongs to the area whose words it uses most. Each is the start of a word.
AREAS = {
    "Consistency and writes": "fence|snapshot|token|mirror|stamp|recheck|gate\\b|basis|based_on|request.id|time.floor",
    "Stores and clusters": "raft|leader|replica|witness|zone|spare|repair|membership|reshard|protocol|packet|connect",
    "Permissions": "revo[kc]|grant|wall|pin\\b|pinned|scim|suspen|sync\\b|viewer|lift",
    "Feeds and moves": "feed|moved_|old.id|split|renam|night|move|departure",
    "Imports and review": "import|trace|question|review|sentence|fingerprint|mark\\b|marks\\b|guess",
    "Reading files": "pdf|docx|html|markdown|parquet|extract|css|paragraph|spreadsheet|reader's|footnote",
    "Search by words": "posting|keyword|typo|synonym|bm25|prefix|facet|phrase|words|stem\\b|quer|filter|pilot",
    "Vectors and embedding": "vector|embed|recall\\b|cosine|hybrid|faiss|endpoint|simd|kernel",
    "The index and its content": "shard|segment|content|eras|compact|blob|index|stag(e|ing)",
    "Load and overload": "overload|lane|hedg|p99|latency|admission|shed|cpu|bench|full.size",
    "Backups and recovery": "backup|archive|restor|catch.up|standby|went.back|going.back|setback|gap",
    "Audit and holds": "audit|trail|legal|purg|receipt|explain|verif",
    "Keys and interfaces": "credential|confined|certificate|rotat|bundle|console|mcp|python|scope|browser|client",
    "Tests and checks": "chaos|simulat|checker|planted|flaky|seed|twin|race.detector|ci\\b|scripts|tests",
}


def title(entry: Path) -> str:
    heading = re.search(r"^# (.*)", entry.read_text(), re.MULTILINE)
    return heading[1] if heading else entry.stem


def area(entry: Path) -> str:
    uses: Counter[str] = Counter()
    for text, weight in ((entry.stem, NAME_WEIGHT), (title(entry), TITLE_WEIGHT), (entry.read_text()[:2000], 1)):
        for name, words in AREAS.items():
            uses[name] += weight * len(re.findall(rf"\b({words})", text.lower()))
    return uses.most_common(1)[0][0]


def write_list(folder: Path) -> None:
    page = folder / "README.md"
    areas = {entry: area(entry) for entry in sorted(folder.glob("*.md")) if entry != page}
    text = page.read_text().split(MARKER)[0] + MARKER
    for name in AREAS:
        if lines := [f"- [{title(entry)}]({entry.name})\n" for entry in areas if areas[entry] == name]:
            text += f"\n## {name}\n\n{''.join(lines)}"
    page.write_text(text)


if __name__ == "__main__":
    write_list(HERE)
    write_list(HERE / "bugs")
