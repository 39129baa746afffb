"""A retracted file is replaced by a reworded one, and its sentence goes to a third file. If that import is killed and
run again, the reworded file is served.

Cause: the cut of a file whose text has moved precedes the puts (TakeLateCuts in ingest/tree/missing.go), and after it
no import suspects a file by its folder alone. CONTROL=1 kills nothing.
"""

import http.client
import http.server
import os
import subprocess
import threading

from lib import PICKET, PROCESSES, ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."


def load():
    c.cli("import", "--folders", ROOT + "/claims")


class Proxy(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        del self.headers["Transfer-Encoding"]
        gateway = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1])
        gateway.request("POST", self.path, body, dict(self.headers))
        response = gateway.getresponse()
        answer = response.read()
        if self.path.endswith("WithdrawFiles") and not os.environ.get("CONTROL"):
            PROCESSES[-1].kill()
            return
        self.send_response(response.status)
        for name, value in response.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(answer)


write("claims/other.md", "The roof was inspected in May.")
path = write("claims/first.md", SECRET)
load()
c.perms(add("folder:claims", "viewer", "user:ana"))
c.retract("claims/first.md")
os.remove(path)
write("claims/other.md", "The roof was inspected in May.\n\n" + SECRET)
write("claims/second.md", "It was arson by the owner, according to the final report.")
proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
command = [PICKET, "import", "--url", f"http://127.0.0.1:{proxy.server_port}", "--folders", ROOT + "/claims"]
PROCESSES.append(subprocess.Popen(command, env={**os.environ, "PICKET_KEY": c.key, "XDG_CACHE_HOME": ROOT}))
if PROCESSES[-1].wait() != (0 if os.environ.get("CONTROL") else -9):
    raise RuntimeError("the import did not end as meant")
load()
say(c.cli("review").text)
finish(c.sees("ana", "claims/second.md"), "the file that replaced a retracted one is served")
