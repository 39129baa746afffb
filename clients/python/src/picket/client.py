"""The calls. AsyncClient has them, and Client runs the same ones on a thread of its own."""

import asyncio
import functools
import json
import os
import threading
import uuid
from collections.abc import Coroutine, Iterable, Sequence
from concurrent.futures import CancelledError
from dataclasses import asdict
from datetime import datetime
from itertools import islice
from typing import Any, Self, TypedDict, TypeVar, Unpack

from picket.errors import PicketError
from picket.failover import Balancers, Call, Policy
from picket.messages import (
    Change,
    Changes,
    Citation,
    Document,
    Json,
    Patch,
    PermissionOptions,
    PutOptions,
    Results,
    Retraction,
    SearchOptions,
    Selection,
    StoredDocument,
    SynonymRule,
    WriteOptions,
    Written,
    to_json,
)

T = TypeVar("T")
MOST_CITATIONS = 1000


class Options(TypedDict, total=False):
    ca_file: str
    """The certificates to trust, in place of the system's."""
    retry_for: float
    """Seconds that a call goes on after every gateway has failed it: 2 for reads and 30 for writes by default."""
    patience: float
    """Seconds that a gateway may answer nothing before a read also goes to another: 0.1. Writes wait one more."""


class AsyncClient:
    """Calls a cluster. One is enough, also for several event loops.

    A write gets a request id, so that a repeat is applied once, and a basis, so that a copy which
    arrives after the call has ended undoes no later restriction. A user is an id without "user:".
    Leave it empty if the credential names one.
    """

    def __init__(self, urls: str | Sequence[str], key: str, **options: Unpack[Options]) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"the gateways' URLs must look like https://host:port, not {urls!r}")
        if not key.strip():
            raise ValueError("the key is empty, and every call needs a credential")
        if not key.strip().isprintable():
            raise ValueError("the key has a line break or another control character inside it")
        self._balancers, self._closed = Balancers(urls, key.strip(), options.get("ca_file")), False
        patience = options.get("patience", 0.1)
        self._reads = Policy(options.get("retry_for", 2), patience, is_write=False)
        self._writes = Policy(options.get("retry_for", 30), patience + 1, is_write=True)

    async def search(self, text: str = "", *, user: str = "", **options: Unpack[SearchOptions]) -> Results:
        """Returns the best chunks that the user may see."""
        return Results.from_json(await self._read("Search", {"user": user, "text": text, **options}))

    async def get(self, document_id: str, *, user: str = "", at_least: Sequence[str] = ()) -> StoredDocument:
        """Returns a document's current version. One that the user may not see is not_found."""
        request = {"user": user, "document_id": document_id, "at_least": at_least}
        return StoredDocument.from_json(await self._read("GetDocument", request))

    async def check(self, citations: Iterable[Citation], *, user: str = "") -> list[bool]:
        """Says which passages the user may still see. Each 1,000 are judged at one snapshot."""
        return [allowed for allowed, _ in await self.check_labels(citations, user=user)]

    async def check_labels(self, citations: Iterable[Citation], *, user: str = "") -> list[tuple[bool, bool]]:
        """Is check, but also says of each passage whether its title or some of its metadata is now withheld."""
        verdicts: list[tuple[bool, bool]] = []
        left = iter(citations)
        while batch := [asdict(citation) for citation in islice(left, MOST_CITATIONS)]:
            answer = await self._read("Check", {"user": user, "citations": batch})
            withheld = set(answer.get("labelsWithheld", []))
            verdicts += [(allowed, i in withheld) for i, allowed in enumerate(answer["allowed"])]
        return verdicts

    async def write_permissions(self, changes: Sequence[Change], **options: Unpack[PermissionOptions]) -> Written:
        """Applies the changes in order, as one step."""
        return await self._write("PermissionService/WritePermissions", {"changes": changes, **options})

    async def put(self, documents: Sequence[Document], **options: Unpack[PutOptions]) -> Written:
        """Saves a new version of each document, as one step."""
        return await self._write("DocumentService/PutDocuments", {"documents": documents, **options})

    async def patch(self, patches: Sequence[Patch], *, request_id: str = "") -> Written:
        """Changes documents' metadata, as one step. Citations of their text stay valid."""
        return await self._write("DocumentService/PatchDocuments", {"patches": patches, "request_id": request_id})

    async def document_ids(self, *, out_of_service: bool = False, **selection: Unpack[Selection]) -> list[str]:
        """Returns the documents in service that are in some folders and meet some filters, whoever may see them.

        To retract a folder, set out_of_service: a missing file, or one that a question keeps retracted, may return.
        A feed's old id is left out if its document has moved to an unlisted id, since a retraction would follow it.
        """
        if not selection or not all(selection.values()):
            raise ValueError("give folders, filter or where, and leave none of them empty")
        leads: dict[str, list[str]] = {}
        request: Json = {**selection}
        while True:
            page = await self._call("ExportService/ListDocuments", request, self._writes)
            for d in page.get("documents", []):
                if not d.get("movedTo") and (out_of_service or not (d.get("retracted") or d.get("withdrawn"))):
                    leads[d["id"]] = d.get("leadsTo", [])
            if not page.get("nextPageToken"):
                return sorted(name for name, later in leads.items() if all(other in leads for other in later))
            request["page_token"] = page["nextPageToken"]

    async def watch(self, *after: str) -> Changes:
        """Returns the next changes, and waits up to 2 seconds for one. Without a token, it returns that of now."""
        page = await self._call("WatchService/Watch", {"after": after}, self._writes)
        return Changes(page.get("changes", []), page["token"], page.get("caughtUp", False))

    async def retract(
        self,
        retractions: Sequence[Retraction],
        *,
        also: Sequence[str] = (),
        spare: Sequence[str] = (),
        request_id: str = "",
    ) -> Written:
        """Withdraws documents or chunks, as one step. also and spare answer a refusal that names other documents."""
        for retraction in retractions:
            if retraction.get("chunks") is not None and len(retraction["chunks"]) == 0:
                raise ValueError("a retraction's chunks is empty: leave it out to retract the whole document")
        request: Json = {"retractions": retractions, "request_id": request_id}
        if also or spare:
            request.update(also=also, spare=spare)
        return await self._write("DocumentService/RetractDocuments", request)

    async def set_expiry(
        self, document_ids: Sequence[str], expires_at: datetime | None, **options: Unpack[WriteOptions]
    ) -> Written:
        """Sets the documents' expiry, or clears it if that is None."""
        request = {"document_ids": document_ids, "expires_at": expires_at, "never_expires": expires_at is None}
        return await self._write("DocumentService/SetExpiry", {**request, **options})

    async def write_synonyms(
        self, add: Sequence[SynonymRule] = (), *, remove: Sequence[str] = (), remove_all: bool = False
    ) -> int:
        """Removes every rule with one of some words, or all, and then adds rules. Returns how many there are."""
        request = {"add": add, "remove": remove, "remove_all": remove_all}
        return int((await self._call("SynonymService/WriteSynonyms", request, self._writes)).get("total", 0))

    async def list_synonyms(self) -> list[SynonymRule]:
        """Returns all the rules for synonyms."""
        return list((await self._call("SynonymService/ListSynonyms", {}, self._reads)).get("rules", []))

    async def _read(self, method: str, request: Json) -> Json:
        return await self._call(f"SearchService/{method}", request, self._reads)

    async def _write(self, procedure: str, request: Json) -> Written:
        request["request_id"] = request.get("request_id") or uuid.uuid4().hex
        return Written.from_json(await self._call(procedure, request, self._writes))

    async def _call(self, procedure: str, request: Json, policy: Policy) -> Json:
        if self._closed:
            raise PicketError("canceled", "the client is closed")
        body = json.dumps(request, default=to_json, allow_nan=False).encode()
        balancer = await self._balancers.current()
        answer: Json = (await Call(balancer, policy, f"/picket.v1.{procedure}", body).run()).json()
        return answer

    async def close(self) -> None:
        self._closed = True
        await self._balancers.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Client:
    """AsyncClient for code that blocks. It is safe to share between threads, and across a fork."""

    def __init__(self, urls: str | Sequence[str], key: str, **options: Unpack[Options]) -> None:
        self._connect = functools.partial(AsyncClient, urls, key, **options)
        self._locks: dict[int, threading.Lock] = {}
        self._closed = False
        self._start()

    def _start(self) -> None:
        self._client, self._loop, self._process = self._connect(), asyncio.new_event_loop(), os.getpid()
        self._thread = threading.Thread(target=self._loop.run_forever, name="picket", daemon=True)
        self._thread.start()

    @property
    def _lock(self) -> threading.Lock:
        """Each process has its own, since a fork may copy one that another thread holds."""
        return self._locks.setdefault(os.getpid(), threading.Lock())

    @property
    def _calls(self) -> AsyncClient:
        with self._lock:
            if self._process != os.getpid() and not self._closed:  # a fork copies no thread
                self._start()
        return self._client

    def _wait(self, call: Coroutine[Any, Any, T]) -> T:
        with self._lock:
            if self._closed:
                call.close()
                raise PicketError("canceled", "the client is closed")
            future = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return future.result()
        except CancelledError:
            raise PicketError("unavailable", "the client was closed during the call") from None
        finally:
            future.cancel()  # a caller that is interrupted has given up, so no further copy may be sent

    def search(self, text: str = "", *, user: str = "", **options: Unpack[SearchOptions]) -> Results:
        return self._wait(self._calls.search(text, user=user, **options))

    def get(self, document_id: str, *, user: str = "", at_least: Sequence[str] = ()) -> StoredDocument:
        return self._wait(self._calls.get(document_id, user=user, at_least=at_least))

    def check(self, citations: Iterable[Citation], *, user: str = "") -> list[bool]:
        # A generator must run on the caller's thread, since it may call this client.
        return self._wait(self._calls.check(list(citations), user=user))

    def check_labels(self, citations: Iterable[Citation], *, user: str = "") -> list[tuple[bool, bool]]:
        return self._wait(self._calls.check_labels(list(citations), user=user))

    def write_permissions(self, changes: Sequence[Change], **options: Unpack[PermissionOptions]) -> Written:
        return self._wait(self._calls.write_permissions(changes, **options))

    def put(self, documents: Sequence[Document], **options: Unpack[PutOptions]) -> Written:
        return self._wait(self._calls.put(documents, **options))

    def patch(self, patches: Sequence[Patch], *, request_id: str = "") -> Written:
        return self._wait(self._calls.patch(patches, request_id=request_id))

    def document_ids(self, *, out_of_service: bool = False, **selection: Unpack[Selection]) -> list[str]:
        return self._wait(self._calls.document_ids(out_of_service=out_of_service, **selection))

    def watch(self, *after: str) -> Changes:
        return self._wait(self._calls.watch(*after))

    def retract(
        self,
        retractions: Sequence[Retraction],
        *,
        also: Sequence[str] = (),
        spare: Sequence[str] = (),
        request_id: str = "",
    ) -> Written:
        return self._wait(self._calls.retract(retractions, also=also, spare=spare, request_id=request_id))

    def set_expiry(
        self, document_ids: Sequence[str], expires_at: datetime | None, **options: Unpack[WriteOptions]
    ) -> Written:
        return self._wait(self._calls.set_expiry(document_ids, expires_at, **options))

    def write_synonyms(
        self, add: Sequence[SynonymRule] = (), *, remove: Sequence[str] = (), remove_all: bool = False
    ) -> int:
        return self._wait(self._calls.write_synonyms(add, remove=remove, remove_all=remove_all))

    def list_synonyms(self) -> list[SynonymRule]:
        return self._wait(self._calls.list_synonyms())

    def close(self) -> None:
        """Ends the calls that other threads have under way."""
        calls = self._calls
        with self._lock:
            if self._closed:
                return
            self._closed = True
        asyncio.run_coroutine_threadsafe(_shut_down(calls), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


async def _shut_down(calls: AsyncClient) -> None:
    # A task that is cancelled while it connects can miss that, so this repeats until none is left.
    while others := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in others:
            task.cancel()
        await asyncio.wait(others, timeout=0.1)
    await calls.close()
