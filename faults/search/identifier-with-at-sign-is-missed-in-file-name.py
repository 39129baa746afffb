"""S4, S5: an identifier is found within a file name, as CLM-2026-004417 is in CLM-2026-004417.pdf. One with an @ no
longer is.

CONTROL=1 puts a space before each extension.
"""

import os

from lib import Cluster, add, doc, finish, port

GAP = " " if os.environ.get("CONTROL") else ""
CASES = [
    (f"See {name}{GAP}.{extension}", name)
    for name, extension in [
        ("ana@larkmoor.example", "pst"),
        ("ana@larkmoor.example", "pdf"),
        ("lodash@4.17.21", "tgz"),
        ("logo@2x", "png"),
    ]
]
c = Cluster(port(8240), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
tokens = [
    c.perms(*[add(f"doc:d{i}", "viewer", f"user:u{i}") for i in range(len(CASES))])["token"],
    c.put(*[doc(f"d{i}", text) for i, (text, _) in enumerate(CASES)])["token"],
]


def found(i):
    return c.call(
        "SearchService/Search",
        {
            "user": f"u{i}",
            "text": CASES[i][1],
            "mode": "SEARCH_MODE_KEYWORD",
            "at_least": tokens,
            "wait_for_index": True,
        },
    ).get("results")


wrong = [f"{query} misses {text!r}" for i, (text, query) in enumerate(CASES) if not found(i)]
finish(wrong, "; ".join(wrong))
