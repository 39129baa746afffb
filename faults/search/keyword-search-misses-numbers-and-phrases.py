"""Promise 7, S4, S5 (amounts' spellings are ignored; "insur-" and "ance" on two lines match). Each query finds nothing,
without `partial`, though a reader finds it in the text. CONTROL=1 types each as the text has it.
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(32270), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
cases = {
    "amount": ("We paid $1,250.50 for the roof.", "$1,250.5", "$1,250.50"),
    "list": ("See pages 101,102 of the report.", "101", "101,102"),
    "phrase": ("We sell third-\nparty insur-\nance to drivers.", '"third-party insurance"', '"third-party"'),
}
t = c.perms(*[add("doc:" + id, "viewer", "user:ana") for id in cases])["token"]
v = c.put(*[doc(id, x[0]) for id, x in cases.items()])["token"]
missed = []
for _id, (text, typed, exact) in cases.items():
    query = exact if os.environ.get("CONTROL") else typed
    if text not in c.texts("ana", query, t, v, wait=True):
        missed.append(f"{query} misses {text!r}")
finish(missed, "; ".join(missed))
