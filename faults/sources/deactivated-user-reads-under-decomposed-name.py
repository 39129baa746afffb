"""The directory deactivates a user with an accent in her name. A feed then grants her a document, and spells the accent
as a combining mark. She reads it under that spelling. CONTROL=1 grants it before she is deactivated.
"""

import http.client
import json
import os

from lib import Cluster, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NAME, DECOMPOSED = "ren\u00e9e", "rene\u0301e"


def scim(method, path, body):
    connection = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=30)
    headers = {"Authorization": "Bearer " + c.key, "Content-Type": "application/scim+json"}
    connection.request(method, "/scim/v2/" + path, json.dumps(body), headers)
    reply = connection.getresponse()
    assert reply.status < 300, reply.read()
    return json.loads(reply.read())


def grant():
    rows = f"object,relation,subject\ndoc:minutes,viewer,user:{DECOMPOSED}\n"
    say(c.cli("sync", "--source", "files", write("files.csv", rows)).text)


c.put(doc("minutes", "The board's minutes."))
user = {"schemas": ["urn:ietf:params:scim:schemas:core:2.0:User"], "userName": NAME, "active": True}
created = scim("POST", "Users", user)
if CONTROL:
    grant()
scim("PUT", "Users/" + created["id"], user | {"active": False})
grant()
seen = c.sees(DECOMPOSED, "minutes")
finish(seen, f"the deactivated user reads: {seen}")
