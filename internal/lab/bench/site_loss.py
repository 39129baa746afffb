"""Times an archive under picket bench's churn, and then destroys the site and releases a standby.

    python3 internal/lab/bench/site_loss.py bin/picket CHUNKS SHARDS RATE [URL]

The standby gets the last quarter of the cores. Without a URL, the archive is a temporary directory.
"""

import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

picket, chunks, shards, rate = sys.argv[1:5]
root = tempfile.mkdtemp()
archive = [(sys.argv[5:] or [f"file://{root}/archive"])[0], "--key-file", f"{root}/key"]
cores = sorted(os.sched_getaffinity(0))
split = len(cores) * 3 // 4
processes = []


class Site:
    def __init__(self, name, port, cores):
        self.dir = f"{root}/{name}"
        self.prefix = ["taskset", "-c", ",".join(map(str, cores)), picket]
        made = json.loads(self.run("init", "--json", "--shards", shards, "--replicas", "1", "--gateways", "2", "--base-port", port))
        self.key, self.url = made["admin_key"], next(node["url"] for node in made["nodes"] if "url" in node)
        self.nodes = [self.start("node", "--name", node["name"], stderr=subprocess.DEVNULL) for node in made["nodes"]]
        self.run("status", "--wait", "2m")

    def start(self, *args, **options):
        processes.append(subprocess.Popen([*self.prefix, *args, "--dir", self.dir], stdout=subprocess.PIPE, text=True, **options))
        return processes[-1]

    def run(self, *args):
        process = self.start(*args)
        output = process.communicate()[0]
        assert process.returncode == 0, output
        return output

    def timed(self, *args):
        began = time.time()
        self.run(*args)
        print(f"{args[0]}: {time.time() - began:.1f} s", flush=True)

    def call(self, method, body):
        headers = {"Authorization": "Bearer " + self.key, "Content-Type": "application/json"}
        request = urllib.request.Request(f"{self.url}/picket.v1.{method}", json.dumps(body).encode(), headers)
        return json.load(urllib.request.urlopen(request, timeout=30))

    def searches(self, seconds):
        flags = ["--chunks", chunks, "--skip-load", "--rate", rate, "--warmup", "3s", "--duration", f"{seconds}s", "--recall-samples", "0"]
        return self.start("bench", *flags, stderr=subprocess.STDOUT)


def report(what, bench):
    output = bench.communicate()[0]
    print(f"{what}, exit {bench.returncode}:", " ".join((re.findall(r"(?m)^all .*", output) or [output[-300:]])[0].split()), flush=True)


def write_steps(site, acknowledged):
    """Step N puts version N of a document, and then grants it to the user N."""

    def write(method, body):
        body["request_id"] = f"{method} {step}"
        while site.nodes[0].poll() is None:
            try:
                return site.call(method, body)
            except OSError:
                time.sleep(0.02)

    for step in itertools.count(1):
        grant = {"object": "doc:probe", "relation": "viewer", "subject": f"user:probe{step}"}
        if not write("DocumentService/PutDocuments", {"documents": [{"id": "probe", "chunks": [{"text": f"step {step}"}]}]}):
            return
        if not write("PermissionService/WritePermissions", {"changes": [{"add": grant}]}):
            return
        acknowledged.append(time.time())
        time.sleep(0.02)


def burn(old, standby):
    bench, acknowledged = old.searches(120), []
    writer = threading.Thread(target=write_steps, args=(old, acknowledged))
    writer.start()
    lags, end = [], time.time() + random.uniform(35, 40)
    while time.time() < end:
        lags.append([json.loads(site.start("status", "--json", stderr=subprocess.DEVNULL).communicate()[0])["archive_lag_seconds"] for site in (old, standby)])
        time.sleep(random.random())
    assert writer.is_alive() and bench.poll() is None
    burnt = time.time()
    for process in [*old.nodes, bench]:
        process.kill()
    writer.join()
    standby.run("release", "--accept-gap")
    while True:
        try:
            found = standby.call("SearchService/Search", {"user": "probe1", "text": "step", "require_complete": True})
            if found.get("results"):
                break
        except OSError:
            assert time.time() < burnt + 600
            time.sleep(0.05)
    serving = time.time() - burnt
    step = int(standby.call("SearchService/GetDocument", {"user": "probe1", "document_id": "probe"})["version"])
    for earlier in range(1, step):
        standby.call("SearchService/GetDocument", {"user": f"probe{earlier}", "document_id": "probe"})
    lost = burnt - acknowledged[step - 1] if step <= len(acknowledged) else 0
    print(f"worst lag: archive {max(lag for lag, _ in lags):.1f} s, standby {max(lag for _, lag in lags):.1f} s")
    print(f"{step} of {len(acknowledged)} steps kept; the oldest lost write was at most {lost:.2f} s old; the standby served after {serving:.1f} s")


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try:
    old = Site("old", "21000", cores[:split])
    old.timed("bench", "--chunks", chunks, "--load-only")
    bench = old.searches(12)
    time.sleep(4)
    old.timed("archive", "start", *archive)
    report("snapshot", bench)
    for _ in range(3):
        old.run("archive", "stop")
        report("no archive", old.searches(12))
        old.run("archive", "start", *archive)
        report("archive", old.searches(12))
    # It starts only now, since its syncs on the one disk would count against the archive.
    standby = Site("standby", "22000", cores[split:])
    standby.timed("restore", *archive, "--standby")
    burn(old, standby)
    subprocess.run(["du", "-sh", "archive", "old"], cwd=root, stderr=subprocess.DEVNULL, check=False)
finally:
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(root)
