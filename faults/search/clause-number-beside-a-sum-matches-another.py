"""S5, docs/search.md: clause 4.10 is not 4.1. It is, if the currency sign of a neighbouring sum stands next to it.
CONTROL=1 spells the currency in letters."""

import os

from lib import Cluster, add, doc, finish, port

CONTROL = os.environ.get("CONTROL")
CASES = [
    (text.replace("€", "EUR") if CONTROL else text, query)
    for text, query in [
        ("Clause 4.10 € 500 excess", "4.1"),
        ("Clause 4.1 € 500 excess", "4.10"),
        ("The excess is 500 € 4.10 Flood", "4.1"),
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


wrong = [f"{query} finds {text!r}" for i, (text, query) in enumerate(CASES) if found(i)]
finish(wrong, "; ".join(wrong))
