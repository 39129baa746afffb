"""`picket gateway remove` says that it has "revoked the certificates". Picket's own client still accepts the removed
gateway's certificate at the load balancer's address, also after `rotate certificates`, and sends its key there. A
stand-in on loopback plays the balancer.

Promise (credentials.md): retiring and rotating "revoke the old ones". The command advises only rotating the admin
key and the secret.

Cause: internal/cluster/issue.go, Config.Issue puts the balancer's name in every gateway's API certificate, and
clients check no revocations.

CONTROL=1 names the balancer in no certificate.
"""

import http.client
import http.server
import os
import ssl
import subprocess
import threading

from lib import PICKET, Cluster, finish, port, say

c = Cluster(
    port(7400),
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    "2",
    *(["--tls"] if os.environ.get("CONTROL") else ["--load-balancer", "127.0.0.9"]),
)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(c.dir + "/keys/gateway-1/api.pem", c.dir + "/keys/gateway-1/api.key")
said = c.cli("gateway", "remove", "gateway-1").text
say(said)
say(c.cli("rotate", "certificates").text)
c.cli("rotate", "admin-key")
key, heard = open(c.dir + "/keys/admin.key").read().strip(), []


class StandIn(http.server.BaseHTTPRequestHandler):
    def do_POST(s):
        heard.append(s.headers.get("Authorization"))
        s.send_error(400)

    def log_message(s, *a):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.9", port(7400) + 90), StandIn)
server.socket = tls.wrap_socket(server.socket, server_side=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
say(
    subprocess.run(
        [
            PICKET,
            "search",
            "--url",
            f"https://127.0.0.9:{server.server_port}",
            "--ca-file",
            c.dir + "/keys/ca.pem",
            "--user",
            "ana",
            "flood",
        ],
        env={**os.environ, "PICKET_KEY": key},
        capture_output=True,
        text=True,
        timeout=90,
    ).stderr
)
finish(
    "Bearer " + key in heard,
    f"the client sent the new admin key to the holder of the removed certificate: {'Bearer ' + key in heard}",
)
