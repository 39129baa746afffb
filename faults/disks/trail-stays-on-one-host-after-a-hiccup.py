"""Three hosts in three zones each have one node of every role. The other two hosts are silent for two seconds, as in a
network hiccup. They answer again, and the first host's gateway serves searches again. But for the next several
seconds it keeps both copies of each response's audit entry on its own host. That host is lost four seconds later,
and those responses are in no trail.

Promise 6: where the hosts allow it, the audit trail survives the loss of any one host or zone. audit.md: a gateway's
keepers are in other zones "if any there answer". Cause: internal/audit/copies/keepers.go Run looks for better
keepers only every reviewEvery (10 s), and choose passes over any that has failed within as long. stream.go confirm
meanwhile counts the near ones, and asks no far one first. CONTROL=1 leaves out the hiccup.
"""

import http.client
import json
import os
import re
import ssl
import threading
import time

from lib import Cluster, add, doc, finish, port, write

hosts = "".join(
    f"{role} 127.0.{i}.1 {zone}\n"
    for role in ("permissions", "versions", "index", "gateway")
    for i, zone in enumerate("abc", 1)
)
c = Cluster(port(21000), "--hosts", write("hosts", hosts), "--shards", "1")
c.cli("settings", "--repair-after", "never")
own = ["permissions-0", "versions-0", "index-0-0", "gateway-0"]
others = [name for name in c.nodes if name not in own]
tls = ssl.create_default_context()
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE


def call(method, body):
    url = c.nodes["gateway-0"]["url"]
    address = url.split("//")[1]
    h = (
        http.client.HTTPSConnection(address, timeout=20, context=tls)
        if url.startswith("https")
        else http.client.HTTPConnection(address, timeout=20)
    )
    h.request(
        "POST",
        "/picket.v1." + method,
        json.dumps(body),
        {"Authorization": "Bearer " + c.key, "Content-Type": "application/json"},
    )
    r = h.getresponse()
    return json.loads(r.read()), r.getheader("Picket-Response-Id")


assert "token" in call("DocumentService/PutDocuments", {"documents": [doc("claim", "The claim file.")]})[0]
assert "token" in call("PermissionService/WritePermissions", {"changes": [add("doc:claim", "viewer", "user:ana")]})[0]
served = []


def read():
    while True:
        reply, id = call("SearchService/GetDocument", {"user": "ana", "document_id": "claim"})
        if "document" in reply:
            served.append(id)
        time.sleep(0.005)


for _ in range(4):
    threading.Thread(target=read, daemon=True).start()
time.sleep(3)
if not os.environ.get("CONTROL"):
    c.pause(*others)
    time.sleep(float(os.environ.get("SECONDS_SILENT", 2)))
    c.resume(*others)
time.sleep(4)
c.kill(*own)
c.wipe(*own)
c.start(*own)
c.healthy("120s")
who = c.cli("audit", "who", "--doc", "claim", "--all", "--json", check=False)
listed = set(re.findall(r'"(gateway-0[^"]+)"', who.stdout))
assert served[0] in listed, who.text[:500]
lost = [id for id in served if id not in listed]
finish(
    bool(lost),
    f"{len(lost)} of {len(served)} responses with the claim file are in no trail; audit who exits with {who.returncode}",
)
