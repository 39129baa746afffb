"""`UK` and `U.K.` find each other, but `U.S.` doesn't find "US", nor `USA` "U.S.A.".

Cause: postings have no capitals, so "US" is the stop word "us", and initials are indexed only two at a time
(otherInitials in text/keyword/abbreviation.go). CONTROL=1 asks for each as it is written.
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
missed = []
for user, written, typed in [("ana", "US", "U.S."), ("bo", "U.S.A.", "USA")]:
    granted = c.perms(add("doc:" + user, "viewer", "user:" + user))["token"]
    tokens = [granted, c.put(doc(user, f"The cargo left the {written} in May."))["token"]]
    query = {"user": user, "text": written if os.environ.get("CONTROL") else typed, "mode": "SEARCH_MODE_KEYWORD"}
    if not c.call("SearchService/Search", {**query, "at_least": tokens, "wait_for_index": True}).get("results"):
        missed.append(written)
finish(missed, f"the searches missed {missed}")
