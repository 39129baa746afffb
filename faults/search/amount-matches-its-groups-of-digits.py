"""S4, S5: an amount is one word, and a phrase is those words in order. An amount whose groups rise, such as USD
250,750, also matches each group.

CONTROL=1 uses amounts whose groups fall.
"""

import os

from lib import Cluster, add, doc, finish, port

CONTROL = os.environ.get("CONTROL")
CASES = [
    ("The reserve is USD 950,750 in all" if CONTROL else "The reserve is USD 250,750 in all", "$750"),
    ("The reserve is USD 250,150 in all" if CONTROL else "The reserve is USD 250,750 in all", '"USD 250"'),
    ("A fleet of 600,500 vehicles" if CONTROL else "A fleet of 100,500 vehicles", '"500 vehicles"'),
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
