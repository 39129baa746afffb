"""An administrator widens a key (`picket key set-scopes`). The change is applied, and its answer is held up on the way.
A colleague sees the wide key and narrows it, which is acknowledged. The first command's client has meanwhile heard
nothing, and sends its write again: it is applied a second time, and the key can read again. Both commands exit with
0. HOW=synonyms does the same with the Python client's write_synonyms: a rule that a colleague has seen and removed
is back.

Promise I1 (docs/reference/api.md, and both clients' own documentation): the clients apply a write once. Cause:
SetKeyScopesRequest and WriteSynonymsRequest (also SetSignIn's) have no request_id, so the store keeps no receipt.
The basis does refuse the repeat, but a client that is still waiting takes a newer one by itself (client/call.go
final, failover.py _judge). CONTROL=1 delivers the first answer.
"""

import http.client
import os
import socket
import subprocess
import threading

import picket

from lib import PICKET, Cluster, finish, port

SYNONYMS = os.environ.get("HOW") == "synonyms"
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
key = c.call("CredentialService/CreateKey", {"name": "bot", "scopes": ["watch"]})["secret"]


def is_open():
    if SYNONYMS:
        return bool(c.call("SynonymService/ListSynonyms", {}).get("rules"))
    return "code" not in c.search("ana", "flood", key=key, check=False)


def close():
    if SYNONYMS:
        c.call("SynonymService/WriteSynonyms", {"remove": ["flood"]})
    else:
        c.call("CredentialService/SetKeyScopes", {"name": "bot", "scopes": ["watch"]})


listener, applied = socket.create_server(("127.0.0.1", 0)), []


def serve(caller):
    f = caller.makefile("rb")
    while first := f.readline():
        headers = http.client.parse_headers(f)
        body = f.read(int(headers.get("Content-Length", 0)))
        with socket.create_connection(tuple(c.nodes["gateway-0"]["url"][7:].split(":"))) as g:
            g.sendall(first + "".join(f"{k}: {v}\r\n" for k, v in headers.items()).encode() + b"\r\n" + body)
            r = http.client.HTTPResponse(g)
            r.begin()
            answer = r.read()
        if (b"SetKeyScopes" in first or b"WriteSynonyms" in first) and r.status == 200:
            applied.append(1)
            if len(applied) == 1:
                assert is_open()
                close()
                assert not is_open()
                if not os.environ.get("CONTROL"):
                    break  # the answer never arrives
        head = "".join(
            f"{k}: {v}\r\n" for k, v in r.getheaders() if k.lower() not in ("content-length", "transfer-encoding")
        )
        caller.sendall(f"HTTP/1.1 {r.status} X\r\n{head}Content-Length: {len(answer)}\r\n\r\n".encode() + answer)
    f.close()
    caller.close()


def accept():
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
url = f"http://127.0.0.1:{listener.getsockname()[1]}"
if SYNONYMS:
    picket.Client(url, c.key).write_synonyms([{"words": ["flood", "inundation"]}])
else:
    subprocess.run(
        [PICKET, "key", "set-scopes", "bot", "--scope", "watch", "--scope", "search", "--url", url],
        env={**os.environ, "PICKET_KEY": c.key},
        check=True,
        timeout=60,
    )
assert applied
finish(
    is_open(),
    f"one call was applied {len(applied)} times; the colleague's change {'is undone' if is_open() else 'holds'}",
)
