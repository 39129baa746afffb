"""A command that is running with --dir fails for good at its first reconnection after the CA has been replaced, though
DIR has the new ca.pem.

Shown with `picket mcp --dir`; `picket connect` and `watch` make their clients the same way (not run). It works right
after `--ca finish`, on its open connection. When the gateway is next restarted, perhaps weeks later, each call fails
with "certificate signed by unknown authority", and the command doesn't exit, so nothing restarts it. The same
command does follow a new admin key. CONTROL=1 rotates the certificates under the same CA.

Promise: K7 (certificates rotate with no restart); operating.md says only to give clients the new keys/ca.pem, which
this one has. Cause: the client reads keys/ca.pem once, when it is made.
"""

import json
import os
import subprocess

from lib import PICKET, PROCESSES, Cluster, finish, port, write

subprocess.check_call(
    ["ip", "addr", "add", "10.9.0.1/32", "dev", "lo"]
)  # in run's own namespace; gateways speak TLS only off 127.0.0.0/8
c = Cluster(
    port(11000),
    "--hosts",
    write("hosts", "".join(f"{role} 10.9.0.1\n" for role in ("permissions", "versions", "gateway", "index"))),
    "--replicas",
    "1",
)
c.cli("import", write("d.jsonl", '{"id": "claim", "text": "Water entered the cellar."}\n'))
c.cli("grant", "doc:claim", "viewer", "user:ana")
p = subprocess.Popen(
    [PICKET, "mcp", "--dir", c.dir, "--user", "ana"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
)
PROCESSES.append(p)


def rpc(method, params, **id):
    p.stdin.write(json.dumps({"jsonrpc": "2.0", "method": method, "params": params, **id}) + "\n")
    p.stdin.flush()
    return id and json.loads(p.stdout.readline())["result"]


rpc(
    "initialize",
    {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "t", "version": "1"}},
    id=1,
)
rpc("notifications/initialized", {})


def get():
    return rpc("tools/call", {"name": "get", "arguments": {"document_id": "claim"}}, id=2)


assert not get().get("isError")
for flags in [()] if os.environ.get("CONTROL") else [("--ca", "begin"), ("--ca", "finish")]:
    c.cli("rotate", "certificates", *flags)
c.stop("gateway-0")
c.start("gateway-0")
c.healthy()
c.cli("search", "--user", "ana", "cellar")
get()
reply = get()
finish(reply.get("isError"), "the running command gets: " + reply["content"][0]["text"][:100])
