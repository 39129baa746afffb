"""`archive start` with the same s3:// URL and another AWS_ENDPOINT_URL abandons the archive in silence, and the
standby's release then fences nothing.

The operator moves to another S3 server with the same bucket name, or renews credentials in a shell that has another
site's endpoint. The command exits 0 with its usual words, having made a new archive there, and `status` is clean.
The standby goes on following the first. Its release says "The fence is in s3://picket/prod", the very URL that the
old cluster's status shows as a second behind. The old cluster serves on for good, and so serves what the new one has
retracted. With another URL, `archive start` demands `archive stop`, whose mark makes that release refuse without
--owner-off. CONTROL=1 keeps the endpoint. First seen on two SeaweedFS servers; here they are two small mocks on
loopback.

Promises: B5; r/backup's table of the fence (a cluster that no longer keeps the archive leaves word in it). Cause:
backup/archive_commands.go StartArchive compares only settings.URL, and neither the endpoint nor the archive's id.
"""

import http.client
import http.server
import os
import threading
import time
import urllib.parse

from lib import ROOT, Cluster, add, doc, finish, say


def s3(at):
    objects, lock = {}, threading.Lock()

    class Bucket(http.server.BaseHTTPRequestHandler):
        def answer(s):
            url = urllib.parse.urlsplit(s.path)
            key, q = url.path[len("/picket/") :], dict(urllib.parse.parse_qsl(url.query))
            body, error = (
                s.rfile.read(int(s.headers.get("Content-Length") or 0)),
                lambda code: f"<Error><Code>{code}</Code></Error>".encode(),
            )
            with lock:
                if s.command == "PUT":
                    status, out = (
                        (412, error("PreconditionFailed"))
                        if key in objects
                        else (200, objects.update({key: body}) or b"")
                    )
                elif s.command == "DELETE":
                    objects.pop(key, None)
                    status, out = 204, b""
                elif key:
                    status, out = (200, objects[key]) if key in objects else (404, error("NoSuchKey"))
                else:
                    status, out = (
                        200,
                        (
                            "<ListBucketResult>{}</ListBucketResult>".format(
                                "".join(
                                    f"<Contents><Key>{k}</Key></Contents>"
                                    for k in sorted(objects)
                                    if k.startswith(q.get("prefix", "")) and k > q.get("start-after", "")
                                )
                            )
                        ).encode(),
                    )
            s.send_response(status)
            s.send_header("Content-Length", len(out))
            s.send_header("Last-Modified", s.date_time_string())
            s.end_headers()
            s.wfile.write(out)

        do_GET = do_PUT = do_DELETE = answer

        def log_message(*_):
            pass

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", at), Bucket).serve_forever, daemon=True
    ).start()
    return f"http://127.0.0.1:{at}"


first, second = s3(9000), s3(9001)
os.environ.update(
    AWS_ACCESS_KEY_ID="tester",
    AWS_SECRET_ACCESS_KEY="tester-secret",
    AWS_SESSION_TOKEN="",
    AWS_REGION="us-east-1",
    AWS_ENDPOINT_URL_S3=first,
)
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(11000, *SMALL, name="old"), Cluster(11200, *SMALL, name="new")
ARCHIVE = ("s3://picket/prod", "--key-file", ROOT + "/archive.key")
old.put(doc("claim", "Water entered the cellar."))
old.perms(add("doc:claim", "viewer", "user:ana"))
old.cli("archive", "start", *ARCHIVE)
new.cli("restore", *ARCHIVE, "--standby")
if not os.environ.get("CONTROL"):
    os.environ["AWS_ENDPOINT_URL_S3"] = second
say(old.cli("archive", "start", *ARCHIVE, check=False).text)
time.sleep(3)
os.environ["AWS_ENDPOINT_URL_S3"] = first
r = new.cli("release", "--accept-gap", check=False)
say(r.text)
if r.returncode and "--owner-off" in r.text:
    finish(False, "the release knows that no fence reaches the old cluster")
assert r.returncode == 0
new.retract("claim")
time.sleep(10)
say(old.cli("status", check=False).text)
reply = old.get("ana", "claim")
finish(
    "document" in reply,
    "10 s after the release and a retraction, the old cluster answers: " + reply.get("message", "the retracted text"),
)
