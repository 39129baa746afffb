"""X4, C6 (a lead of faults/README.md): MCP refuses ID tokens. One that also has a scope claim, and Picket's resource
among its audiences, passes as an access token, though it has nonce and at_hash. CONTROL=1 leaves out the scope claim.
"""

import http.client
import json
import os

from lib import Cluster, add, doc, finish, port
from provider import issuer, mint

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")

RESOURCE = "https://picket.example.com/mcp"
c.cli("sign-in", "--issuer", issuer, "--audience", "assistant", "--resource", RESOURCE)
c.put(doc("a", "A sealed claim."))
c.perms(add("doc:a", "viewer", "user:ana"))
token = mint(
    aud=["assistant", RESOURCE],
    azp="assistant",
    nonce="n-0S6",
    at_hash="77QmUPtjPfzWtF2AnpK9RQ",
    **({} if CONTROL else {"scope": "openid"}),
)
h = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1])
h.request(
    "POST",
    "/mcp",
    json.dumps(
        {
            "jsonrpc": "2.0",
            "id": 1,
            "method": "tools/call",
            "params": {"name": "get", "arguments": {"document_id": "a"}},
        }
    ),
    {
        "Authorization": "Bearer " + token,
        "Content-Type": "application/json",
        "Accept": "application/json, text/event-stream",
    },
)
r = h.getresponse()
text = r.read().decode()
finish("sealed" in text, f"/mcp answers an ID token with {r.status}")
