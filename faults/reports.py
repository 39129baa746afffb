"""Makes the files and mocks that several scripts need. Mocks listen on loopback only."""

import base64
import hashlib
import http.client
import http.server
import io
import json
import math
import os
import re
import struct
import subprocess
import sys
import threading
import time
import zipfile

from lib import PICKET, PROCS, ROOT, Cluster, add, doc, finish, port, write

sys.dont_write_bytecode = True

BASE = port(32500)
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def small(*flags):
    return Cluster(BASE, *SMALL, *flags)


# ---- keyword search


# ---- files
W = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"'
NS = W + (
    ' xmlns:r="http://schemas.openxmlformats.org/officeDocument/2006/relationships" '
    'xmlns:m="http://schemas.openxmlformats.org/officeDocument/2006/math"'
)
REL = "http://schemas.openxmlformats.org/officeDocument/2006/relationships/"


def run(t, props=""):
    return f'<w:r><w:rPr>{props}</w:rPr><w:t xml:space="preserve">{t}</w:t></w:r>'


def para(*parts, props=""):
    return f"<w:p><w:pPr>{props}</w:pPr>" + "".join(p if p.startswith("<") else run(p) for p in parts) + "</w:p>"


def docx(body, raw=(), **parts):
    """parts: numbering=, footnotes=, styles= (inner XML); raw: (id, type, name, bytes)"""
    out, rels = (
        io.BytesIO(),
        lambda each: (
            '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">'
            + "".join(f'<Relationship Id="{i}" Type="{REL}{k}" Target="{t}"/>' for i, k, t in each)
            + "</Relationships>"
        ),
    )
    kind = "application/vnd.openxmlformats-officedocument.wordprocessingml."
    with zipfile.ZipFile(out, "w") as z:
        z.writestr(
            "[Content_Types].xml",
            '<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"><Default Extension="rels" '
            'ContentType="application/vnd.openxmlformats-package.relationships+xml"/><Default '
            'Extension="html" ContentType="text/html"/>'
            f'<Override PartName="/word/document.xml" ContentType="{kind}document.main+xml"/>'
            + "".join(f'<Override PartName="/word/{k}.xml" ContentType="{kind}{k}+xml"/>' for k in parts)
            + "</Types>",
        )
        z.writestr("_rels/.rels", rels([("r1", "officeDocument", "word/document.xml")]))
        z.writestr("word/document.xml", f"<w:document {NS}><w:body>{body}</w:body></w:document>")
        z.writestr("word/_rels/document.xml.rels", rels([(k, k, k + ".xml") for k in parts] + [r[:3] for r in raw]))
        for k, x in parts.items():
            z.writestr(f"word/{k}.xml", f"<w:{k} {NS}>{x}</w:{k}>")
        for r in raw:
            z.writestr("word/" + r[2], r[3])
    return out.getvalue()


def imported(c, files, folder="in"):
    """Imports a folder that ana may see. Returns the command's result and each file's chunks."""
    for name, data in files.items():
        with open(write(f"{folder}/{name}", ""), "wb") as f:
            f.write(data if isinstance(data, bytes) else data.encode())
    rules = write(folder + ".csv", f"object,relation,subject\nfolder:{folder},viewer,user:ana\n")
    r = c.cli("import", "--folders", os.path.join(ROOT, folder), rules, check=False, timeout=400)
    return r, {
        n: [k.get("text", "") for k in c.get("ana", f"{folder}/{n}").get("document", {}).get("chunks", [])]
        for n in files
    }


# ---- plain HTTP, SCIM
def request(c, method, path, body=None, key=None, headers=None):
    if headers is None:
        headers = {}
    h = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=60)
    h.request(
        method,
        path,
        None if body is None else json.dumps(body),
        {**({"Authorization": "Bearer " + key} if key else {}), **headers},
    )
    r = h.getresponse()
    data = r.read()
    h.close()
    try:
        data = json.loads(data)
    except ValueError:
        data = data.decode()
    return r.status, data, r.headers


# ---- a mock embedding service
def vector_of(text, n=64):
    v = [0.0] * n
    for w in re.findall(r"\w+", text.lower()):
        for i, b in enumerate(hashlib.shake_128(w.encode()).digest(n)):
            v[i] += b - 127.5
    size = math.sqrt(sum(x * x for x in v)) or 1
    return [x / size for x in v]


def vectors(ask, embed=vector_of):
    pack = (
        (lambda v: base64.b64encode(struct.pack(f"<{len(v)}f", *v)).decode())
        if ask.get("encoding_format") == "base64"
        else list
    )
    return {
        "object": "list",
        "model": ask["model"],
        "data": [{"object": "embedding", "index": i, "embedding": pack(embed(t))} for i, t in enumerate(ask["input"])],
    }


def serve(answer, at):
    """answer(handler, body) gives (status, body[, headers])."""

    class H(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(*_):
            pass

        def do_POST(h):
            n = int(h.headers.get("Content-Length", 0))
            status, body, *more = answer(h, json.loads(h.rfile.read(n)) if n else None)
            data = json.dumps(body).encode()
            h.send_response(status)
            for k, v in {
                "Content-Type": "application/json",
                "Content-Length": len(data),
                **(more[0] if more else {}),
            }.items():
                h.send_header(k, str(v))
            h.end_headers()
            h.wfile.write(data)

        do_GET = do_POST

    server = http.server.ThreadingHTTPServer(("127.0.0.1", at), H)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def embedding_cluster(answer, path="/v1", model="mock-model", flags=()):
    serve(answer, BASE + 39)
    return small(
        "--dimensions",
        "64",
        "--embedding-model",
        model,
        "--embedding-url",
        f"http://127.0.0.1:{BASE + 39}{path}",
        "--embedding-key-file",
        write("key", "made-up-key"),
        *flags,
    )


# ======== documents


# ======== keywords and filters


# ======== the embedding endpoint
def clauses(n, sentences=10):
    return write(
        "many.jsonl",
        "".join(
            json.dumps(doc(f"d{i}", f"Clause {i}. " + "The insurer pays for damage by storm. " * sentences)) + "\n"
            for i in range(n)
        ),
    )


def import_within(c, path, seconds):
    p = subprocess.Popen(
        [PICKET, "import", "--dir", c.dir, path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    PROCS.append(p)
    try:
        said = p.communicate(timeout=seconds)[0]
    except subprocess.TimeoutExpired:
        p.kill()
        return None, p.communicate()[0].strip()
    return p.returncode, said.strip()


def stored(c):
    return len(c.call("ExportService/ListDocuments", {}).get("documents", []))


def FLAT(_):
    return [0.125] * 64


def embed_quota_livelock():
    """120,000 tokens a minute, and Retry-After until the minute's end, as Azure answers. One batch of the import needs
    202,000. Takes 200 s.
    """
    quota, lock, s = 120_000, threading.Lock(), {"since": 0, "used": 0, "billed": 0}

    def answer(h, ask):
        cost = sum(map(len, ask["input"])) // 4
        with lock:
            if time.time() - s["since"] >= 60:
                s.update(since=time.time(), used=0)
            if s["used"] + cost > quota:
                return (
                    429,
                    {"error": {"code": "429", "message": "The rate limit is exceeded."}},
                    {"Retry-After": math.ceil(s["since"] + 60 - time.time())},
                )
            s["used"] += cost
            s["billed"] += cost
        return 200, vectors(ask, FLAT)

    c = embedding_cluster(answer)
    path = clauses(1000, 21)
    code, said = import_within(c, path, 200)
    search = c.search("ana", "storm", check=False).get("code", "ok")
    finish(
        code != 0,
        f"import {'still running after 200 s' if code is None else f'exit {code}'}, saying "
        f"{said[-200:]!r}; {stored(c)} of 1000 stored; "
        f"{s['billed']} tokens billed for a file of 202,000; a search by text: {search}",
    )


def embed_slow_service():
    """A local model on a CPU: 10 texts a second, one call at a time, dropped when the caller leaves. 110 s of work.
    Takes up to 300 s.
    """
    import select

    turn, done = threading.Lock(), [0]

    def answer(h, ask):
        with turn:
            for _ in ask["input"]:
                if select.select([h.connection], [], [], 0.1)[0]:
                    return 500, {"error": "the caller has gone"}
                done[0] += 1
        return 200, vectors(ask, FLAT)

    c = embedding_cluster(answer)
    began = time.time()
    code, said = import_within(c, clauses(1100), 300)
    finish(
        code != 0,
        f"import exit {code} after {time.time() - began:.0f} s: {said.replace(ROOT, '')[:170]!r}; "
        f"{stored(c)} of 1100 stored; {done[0]} texts embedded",
    )


def put_through(answer, n, **k):
    r = embedding_cluster(answer, **k).put(doc("a", *[f"clause {i}" for i in range(n)]), check=False)
    finish("code" in r, f"a put of {n} chunks: {r.get('code', 'stored')} {r.get('message', '')}")


def embed_index_zero_omitted():
    """Gemini's OpenAI-compatible endpoint leaves out an index of 0."""

    def answer(h, ask):
        v = vectors(ask)
        del v["data"][0]["index"]
        return 200, v

    put_through(answer, 2)


def embed_azure_key_header():
    """Azure's deployments URL (the one with api-version) documents keys in api-key, and Bearer for Entra tokens. The
    mock follows that.
    """
    put_through(
        lambda h, ask: (
            (200, vectors(ask))
            if h.headers.get("api-key") == "made-up-key"
            else (401, {"statusCode": 401, "message": "Unauthorized"})
        ),
        1,
        path="/openai/deployments/e/embeddings?api-version=2024-10-21",
    )


def embed_default_dimensions():
    """Without --dimensions, init fixes 64 for good. TEI and Ollama cut any model's vector to what is asked for, and
    don't object.
    """
    asked = []

    def answer(h, ask):
        asked.append(ask.get("dimensions"))
        return 200, vectors(ask, lambda t: vector_of(t, 1024)[: ask.get("dimensions")])

    serve(answer, BASE + 39)
    flags = ("--embedding-model", "model-of-1024", "--embedding-url", f"http://127.0.0.1:{BASE + 39}/v1")
    r = subprocess.run(
        [PICKET, "init", "--dir", ROOT + "/try", "--base-port", str(BASE), *SMALL, *flags],
        capture_output=True,
        text=True,
    )
    if r.returncode or "dimensions" in r.stdout + r.stderr:
        finish(False, "init speaks of it: " + (r.stderr or r.stdout).strip()[-200:])
    put = small(*flags).put(doc("a", "hail"), check=False)
    finish(
        asked[-1] == 64 and "code" not in put,
        f"init said nothing; the gateway asked a model of 1,024 for {asked[-1]} dimensions, and the "
        f"put was {put.get('code', 'stored')}",
    )


# ======== SCIM


# ======== MCP
def signed_in():
    os.environ["PORT"] = str(BASE - 11)  # the mock provider listens on PORT + 49
    import provider

    c = small()
    c.cli(
        "sign-in",
        "--issuer",
        provider.issuer,
        "--audience",
        "console",
        "--audience",
        "assistant",
        "--resource",
        "https://picket.example.com/mcp",
    )
    c.search(
        "ana",
        "x",
        c.perms(add("doc:a", "viewer", "user:ana"))["token"],
        c.put(doc("a", "hail", metadata={"perils": ["storm", "fire"]}))["token"],
        wait=True,
    )
    return c, provider.mint


def tool(c, key, name, **arguments):
    return request(
        c,
        "POST",
        "/mcp",
        {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": name, "arguments": arguments}},
        key,
        {"Content-Type": "application/json", "Accept": "application/json, text/event-stream"},
    )


def mcp_no_scope_named():
    """Told of no scope, a client asks for none (MCP, Scope Selection Strategy). Entra refuses that, and Picket refuses
    a JWT without one.
    """
    c, mint = signed_in()
    challenge, about = (
        tool(c, None, "search", query="hail")[2]["WWW-Authenticate"],
        request(c, "GET", "/.well-known/oauth-protected-resource/mcp")[1],
    )
    status, r, _ = tool(c, mint(aud="https://picket.example.com/mcp", azp="assistant"), "search", query="hail")
    offered = "--scope" in subprocess.check_output([PICKET, "sign-in", "--help"], text=True)
    finish(
        "scope=" not in challenge and not about.get("scopes_supported") and not offered,
        f"scope in the challenge: {'scope=' in challenge}; scopes_supported: "
        f"{about.get('scopes_supported')}; a flag: {offered}; a token without scope: {status} "
        f"{r.get('message', '')[:90]}",
    )


def mcp_drops_list_metadata():
    c, mint = signed_in()
    key = mint(aud="https://picket.example.com/mcp", azp="assistant", scope="search")
    said = [
        json.dumps(r[1]["result"]["structuredContent"])
        for r in (tool(c, key, "search", query="hail"), tool(c, key, "get", document_id="a"))
    ]
    finish(any("storm" not in x for x in said), f"perils=[storm, fire]; search gives {said[0]}")
