import asyncio
import contextlib
import http.server
import json
import queue
import signal
import threading
from collections.abc import Iterator

import httpx
import pytest
from conftest import Cluster, grant, share

import picket
from picket import failover


def test_a_paused_or_dead_gateway_fails_no_call(cluster: Cluster) -> None:
    with picket.Client(["http://127.0.0.1:1", *cluster.urls], cluster.key, retry_for=90) as client:
        cluster.nodes["gateway-0"].send_signal(signal.SIGSTOP)
        try:
            for version in range(1, 6):
                assert client.put([{"id": "moving", "chunks": [{"text": "On"}]}]).versions == [version]
                assert not client.search("on", user="nobody")
        finally:
            cluster.nodes["gateway-0"].send_signal(signal.SIGCONT)


def test_no_gateway_is_unavailable() -> None:
    with picket.Client("http://127.0.0.1:1", "key", retry_for=0) as client, pytest.raises(picket.PicketError) as failed:
        client.search("flood", user="ana")
    assert failed.value.code == "unavailable"


def test_a_late_grant_undoes_no_revocation(cluster: Cluster, client: picket.Client) -> None:
    share(client, "ed", {"id": "late", "chunks": [{"text": "Secret"}]})
    held: asyncio.Queue[bytes] = asyncio.Queue()

    async def hold(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        head = await reader.readuntil(b"\r\n\r\n")
        if head.startswith(b"POST"):
            await held.put(head + await reader.readuntil(b'"}}]'))
            await held.put(await reader.readuntil(b"}"))
        await reader.read()
        writer.close()

    async def give_up_on_a_grant() -> bytes:
        async with await asyncio.start_server(hold, "127.0.0.1") as network:
            url = f"http://127.0.0.1:{network.sockets[0].getsockname()[1]}"
            async with picket.AsyncClient(url, cluster.key) as delayed:
                granting = asyncio.create_task(delayed.write_permissions([grant("late", "ed")]))
                request = await held.get() + await held.get()
                granting.cancel()
                return request

    head, body = asyncio.run(give_up_on_a_grant()).split(b"\r\n\r\n")
    client.write_permissions([{"remove": grant("late", "ed")["add"]}])
    headers = dict(line.split(": ", 1) for line in head.decode().split("\r\n")[1:])
    path = "/picket.v1.PermissionService/WritePermissions"
    late = httpx.post(cluster.urls[1] + path, content=body, headers=headers, timeout=90, trust_env=False)
    assert late.headers["Picket-Reason"] == "STALE_BASIS"
    assert client.check([picket.Citation("late", 1, 0)], user="ed") == [False]

    with picket.Client(cluster.urls, cluster.key) as waiting:  # it has no basis yet, and learns one
        assert waiting.write_permissions([grant("late", "ed")]).changed == [True]


@contextlib.contextmanager
def serving(handler: type[http.server.BaseHTTPRequestHandler]) -> Iterator[str]:
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextlib.contextmanager
def answering(*answers: tuple[int, dict[str, str]] | str) -> Iterator[str]:
    """Serves as a healthy gateway. Each call in turn is answered so, or is "lost" or "ignored"."""
    left, ended = list(answers), threading.Event()

    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            answer = left.pop(0) if left else "ignored"
            if answer == "ignored":
                ended.wait()
            elif not isinstance(answer, str):
                self.send_response(answer[0])
                self.send_header("Picket-Reason", answer[1].get("reason", ""))
                self.end_headers()
                self.wfile.write(json.dumps(answer[1]).encode())

    with serving(Gateway) as url:
        try:
            yield url
        finally:
            ended.set()


def test_a_write_gets_past_a_dead_connection(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(failover, "LEAST_OVERDUE", 0.1, raising=False)

    async def revoke(url: str) -> picket.Written:
        async with asyncio.timeout(60), picket.AsyncClient(url, "key") as client:
            return await client.retract([{"document_id": "a"}])

    with answering("ignored", "ignored", (200, {"token": "saved"})) as url:
        assert asyncio.run(revoke(url)).token == "saved"


def test_a_further_attempt_takes_no_idle_connection(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(failover, "LEAST_OVERDUE", 0.1)
    on_new_connection: list[bool] = []

    class Gateway(http.server.BaseHTTPRequestHandler):
        """Answers a call only if nothing has come on its connection before."""

        protocol_version, is_new = "HTTP/1.1", True

        def do_GET(self) -> None:
            self.is_new = False
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 18\r\n\r\n" + b'{"token": "saved"}')

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            on_new_connection.append(self.is_new)
            if self.is_new:
                self.do_GET()

    async def revoke(url: str) -> None:
        async with asyncio.timeout(60), picket.AsyncClient(url, "key", patience=2) as client:
            balancer = await client._balancers.current()
            await asyncio.gather(*(balancer.http.get(url) for _ in range(3)))
            await client.retract([{"document_id": "a"}])

    with serving(Gateway) as url:
        asyncio.run(revoke(url))
    assert on_new_connection.count(False) <= 1


def test_a_put_that_may_be_embedding_is_not_copied() -> None:
    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("Picket-Embeds", "1")
            self.end_headers()

    async def check(url: str) -> None:
        def is_copied(method: str) -> bool:
            path = f"/picket.v1.DocumentService/{method}"
            return failover.Call(balancer, client._writes, path, b"")._overdue() <= 4 * 60

        async with picket.AsyncClient(url, "key") as client:
            balancer = await client._balancers.current()
            assert is_copied("PutDocuments")
            await balancer.gateways[0]._probe()
            assert not is_copied("PutDocuments")
            assert is_copied("RetractDocuments")

    with serving(Gateway) as url:
        asyncio.run(check(url))


def test_a_repeats_refusal_does_not_say_that_nothing_was_done() -> None:
    refused = 400, {"code": "failed_precondition", "reason": "EMBEDDING_FAILED"}
    with answering("lost", refused, refused) as url, picket.Client(url, "key", patience=60) as client:
        for code in "unavailable", "failed_precondition":
            with pytest.raises(picket.PicketError) as failed:
                client.put([{"id": "a", "chunks": [{"text": "A"}]}])
            assert failed.value.code == code


def test_closing_ends_the_calls_of_other_threads() -> None:
    failures: queue.Queue[BaseException] = queue.Queue()

    def search() -> None:
        try:
            client.search("flood", user="ana")
        except BaseException as failure:
            failures.put(failure)

    with answering() as url:
        client = picket.Client(url, "key")
        for _ in range(8):
            threading.Thread(target=search, daemon=True).start()
        client.close()
        search()
        assert all(isinstance(failures.get(timeout=60), picket.PicketError) for _ in range(9))


def test_the_answer_of_a_gateway_that_has_stepped_aside_stands_and_it_is_avoided() -> None:
    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_error(503)

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.send_header("Picket-Avoid", "1")
            self.end_headers()
            self.wfile.write(b'{"token": "saved"}')

    async def check(url: str) -> None:
        async with picket.AsyncClient(url, "key") as client:
            for _ in range(2):  # it is the last resort
                assert (await client.retract([{"document_id": "a"}])).token == "saved"
                assert (await client._balancers.current()).gateways[0].avoided

    with serving(Gateway) as url:
        asyncio.run(check(url))


def test_a_read_leaves_a_gateway_that_is_ready_but_stalled(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(failover, "LEAST_OVERDUE", failover.MOST_OVERDUE)  # so that nothing else repeats the read
    asked: list[object] = []
    ended = threading.Event()

    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            if asked[:1] == [self.server]:
                self.send_header("Picket-Stalled", "1")
            self.end_headers()

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            asked.append(self.server)
            if asked[0] is self.server:
                ended.wait()
                return
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"snapshot": "now"}')

    async def check(urls: list[str]) -> None:
        async with picket.AsyncClient(urls, "key") as client:
            assert not await asyncio.wait_for(client.search("flood", user="ana"), 60)

    with serving(Gateway) as first, serving(Gateway) as second:
        try:
            asyncio.run(check([first, second]))
        finally:
            ended.set()
