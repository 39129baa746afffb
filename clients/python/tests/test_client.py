import asyncio
import json
import multiprocessing
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime
from pathlib import Path

import pytest
from conftest import Cluster, share

import picket
from picket.langchain import PicketRetriever


def test_a_passage_is_found_cited_and_rechecked(client: picket.Client) -> None:
    chunks: list[picket.Chunk] = [{"text": "Flood cover", "metadata": {"page": "3"}}, {"text": "The excess is 100"}]
    share(client, "ana", {"id": "home", "title": "Home", "metadata": {"from": "2026-03-01"}, "chunks": chunks})

    [found] = client.search("flood cover", user="ana", limit=1, where={"from": {"gte": date(2026, 1, 1)}})
    assert (found.citation, found.title) == (picket.Citation("home", 1, 0), "Home")
    assert found.chunk_metadata == {"page": "3"}
    assert not client.search("flood", user="ana", where={"from": {"not": {"exists": True}}})
    assert not client.search("flood", user="nobody")

    client.retract([{"document_id": "home", "chunks": [0], "expected_version": 1}])
    [left] = client.get("home", user="ana").passages
    assert client.check([found.citation, left.citation] * 600, user="ana") == [False, True] * 600


def test_synonyms_are_set_used_and_removed(client: picket.Client) -> None:
    share(client, "syd", {"id": "fleet", "chunks": [{"text": "A lorry"}]})

    assert client.write_synonyms([{"words": ["truck", "lorry"]}]) == 1
    assert client.list_synonyms() == [{"words": ["truck", "lorry"]}]
    found = client.search("truck", user="syd", plain=True)
    assert (len(found), found.interpreted) == (1, "Also searched for lorry, in place of truck.")
    assert client.write_synonyms(remove=["lorry"]) == 0
    assert not client.search("truck", user="syd")


def test_documents_are_browsed_sorted_and_counted(client: picket.Client) -> None:
    claims: list[picket.Document] = [
        {"id": f"wreck-{amount}", "metadata": {"amount": amount, "line": line}, "chunks": [{"text": "Wreck"}]}
        for amount, line in [("90", "marine"), ("1000", "marine"), ("200", "motor")]
    ]
    share(client, "una", *claims)

    found = client.search(user="una", sort="amount:desc", facets=["line"], limit=2)
    assert [result.metadata["amount"] for result in found] == ["1000", "200"]
    assert (found.total, found.total_is_lower_bound) == (3, False)
    assert found.facets == {"line": picket.Facet({"marine": 2, "motor": 1}, partial=False, left_out=False)}
    assert client.search("wreck", user="nobody", count=True).total == 0
    assert client.search("wreck", user="una").total is None
    assert client.search("wrekc", user="una", prefer_recent={"key": "opened"}).corrections == {"wrekc": ["wreck"]}
    assert not PicketRetriever(client=client, user="una").invoke("wrekc")


def test_times_and_refusals(client: picket.Client) -> None:
    end = datetime(2100, 1, 1, tzinfo=UTC)
    share(client, "bo", {"id": "lease", "chunks": [{"text": "Rent"}], "expires_at": end})
    assert client.get("lease", user="bo").expires_at == end
    client.set_expiry(["lease"], None)
    assert client.get("lease", user="bo").expires_at is None

    with pytest.raises(ValueError, match="no time zone"):
        client.set_expiry(["lease"], datetime(2100, 1, 1))
    with pytest.raises(picket.PicketError) as refused:
        client.get("lease", user="ana")
    assert (refused.value.code, refused.value.reason) == ("not_found", "UNKNOWN_NAME")


def test_a_load_declares_a_move(client: picket.Client) -> None:
    old: picket.Document = {"id": "claim-1", "chunks": [{"text": "Hail"}]}
    client.put([old], load={"source": "claims"})
    client.retract([{"document_id": "claim-1"}])
    new: picket.Document = {**old, "id": "claim-2", "moved_from": ["claim-1"], "moved_at": datetime.now(UTC)}
    assert client.put([new], load={"source": "claims"}).outcomes[0]["kind"] == "KIND_RETRACTED"


def test_answers_keep_their_warnings(client: picket.Client) -> None:
    named = "Hollis Brandreth is the informant here."
    chunks: list[picket.Chunk] = [{"text": "Water entered the cellar."}, {"text": named}]
    share(client, "ida", {"id": "tip", "title": named, "metadata": {"about": named}, "chunks": chunks})
    with pytest.raises(ValueError, match="chunks is empty"):
        client.retract([{"document_id": "tip", "chunks": [], "expected_version": 1}])
    whole = client.get("tip", user="ida")
    assert (whole.title_withheld, whole.metadata_withheld) == (False, False)
    assert client.retract([{"document_id": "tip", "chunks": [1], "expected_version": 1}]).other_documents == []
    rest = client.get("tip", user="ida")
    assert (rest.title_withheld, rest.metadata_withheld) == (True, True)

    old: picket.Document = {"id": "shed-1", "chunks": [{"text": "A tree fell on the shed."}]}
    client.put([old], load={"source": "sheds"})
    client.put([{**old, "id": "shed-2", "moved_from": ["shed-1"]}], load={"source": "sheds"})
    assert client.retract([{"document_id": "shed-1"}]).other_documents == ["shed-2"]


def test_concurrent_calls_and_repeats(cluster: Cluster) -> None:
    async def put_twenty_times() -> list[picket.Written]:
        async with picket.AsyncClient(cluster.urls, cluster.key) as client:
            document: picket.Document = {"id": "repeated", "chunks": [{"text": "Once"}]}
            return await asyncio.gather(*(client.put([document], request_id="only-once") for _ in range(20)))

    assert {tuple(written.versions) for written in asyncio.run(put_twenty_times())} == {(1,)}


@pytest.mark.filterwarnings("error::ResourceWarning")
def test_an_async_client_outlives_its_loops(cluster: Cluster) -> None:
    client = picket.AsyncClient(cluster.urls, cluster.key)
    for _ in range(6):
        asyncio.run(client.search("flood", user="ana"))
    with ThreadPoolExecutor(3) as threads:
        list(threads.map(lambda _: asyncio.run(client.search("flood", user="ana")), range(9)))
    asyncio.run(client.close())
    with pytest.raises(picket.PicketError, match="closed"):
        asyncio.run(client.search("flood", user="ana"))


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_process_can_use_the_client(client: picket.Client) -> None:
    fork = multiprocessing.get_context("fork")
    child = fork.Process(target=lambda: client.search("flood", user="ana"), daemon=True)
    with client._lock:  # as another thread's call may
        child.start()
    child.join(90)
    assert child.exitcode == 0


def test_the_retriever(client: picket.Client) -> None:
    share(client, "cy", *({"id": f"c{i}", "metadata": {"chunk": "9"}, "chunks": [{"text": "Hail"}]} for i in range(5)))
    retriever = PicketRetriever(client=client, user="cy", k=3)
    found = retriever.invoke("hail")
    assert [document.page_content for document in found] == ["Hail"] * 3
    assert len(retriever.invoke("hail", k=1)) == 1
    assert retriever.invoke("hail", k=0) == PicketRetriever(client=client, user="cy", k=0).invoke("hail") == []
    assert len(asyncio.run(retriever.ainvoke("hail", k=4))) == 4

    client.retract([{"document_id": found[0].metadata["document_id"]}])
    assert retriever.recheck(found) == found[1:]


def test_a_recheck_drops_a_title_that_was_retracted(client: picket.Client) -> None:
    heading = "Settlement with Acme for two million"
    chunks: list[picket.Chunk] = [{"text": heading}, {"text": "Sleet", "metadata": {"section": heading, "page": "2"}}]
    share(client, "flo", {"id": "sleet", "title": heading, "chunks": chunks})
    retriever = PicketRetriever(client=client, user="flo", k=1)
    found = retriever.invoke("sleet")
    assert heading in str(found)

    client.retract([{"document_id": "sleet", "chunks": [0], "expected_version": 1}])
    [left] = retriever.recheck(found)
    assert (left.page_content, left.metadata["page"]) == ("Sleet", "2")
    assert heading not in str(left)


def test_the_example_assistant(cluster: Cluster, client: picket.Client) -> None:
    share(client, "di", {"id": "storm", "title": "Storm", "chunks": [{"text": "Storm damage is covered."}]})
    example = Path(__file__).parents[3] / "examples" / "assistant.py"
    environment = {**os.environ, "PICKET_KEY": cluster.key}
    command = [sys.executable, "-u", str(example), cluster.urls[0], "di"]
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as chat:
        assert chat.stdin and chat.stdout
        print("storm damage", file=chat.stdin, flush=True)
        assert "Storm damage is covered." in chat.stdout.readline()
        client.retract([{"document_id": "storm"}])
        assert "covered" not in chat.communicate("history\n")[0]


def test_check_takes_a_generator_that_calls_the_client(client: picket.Client) -> None:
    share(client, "gil", {"id": "frost", "chunks": [{"text": "Frost"}]})

    def citations() -> Iterator[picket.Citation]:
        assert threading.current_thread() is threading.main_thread()  # else the next line would hang
        yield from (result.citation for result in client.search("frost", user="gil"))

    assert client.check(citations(), user="gil") == [True]


def test_the_retriever_drops_no_option(client: picket.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(ValueError, match="where"):
        PicketRetriever(client=client, where={"status": {"eq": "open"}})
    asked: dict[str, object] = {}
    monkeypatch.setattr(client, "search", lambda _, **options: asked.update(options) or [])
    PicketRetriever(client=client, user="cy", options={"limit": 2}).invoke("hail")
    assert asked == {"user": "cy", "limit": 2, "require_complete": True, "plain": True}


def test_a_grant_keeps_its_end_until_that_is_cleared(client: picket.Client) -> None:
    client.put([{"id": "timed", "chunks": [{"text": "The sealed bid"}]}])
    carl: picket.Relationship = {"object": "doc:timed", "relation": "viewer", "subject": "user:carl"}
    cited = [picket.Citation("timed", 1, 0)]
    client.write_permissions([{"add": {**carl, "until": datetime(2020, 1, 1, tzinfo=UTC)}}, {"add": carl}])
    assert client.check(cited, user="carl") == [False]
    client.write_permissions([{"add": {**carl, "never_ends": True}}])
    assert client.check(cited, user="carl") == [True]
    vetted: picket.Relationship = {"object": "doc:timed", "relation": "requires", "subject": "group:vetted"}
    client.write_permissions([{"add": vetted}], allow_unknown=True)
    assert client.check(cited, user="carl") == [False]


def test_a_patch_is_watched_and_keeps_citations(client: picket.Client) -> None:
    share(client, "pat", {"id": "patched", "chunks": [{"text": "A burst pipe"}], "metadata": {"stage": "open"}})
    retriever = PicketRetriever(client=client, user="pat", k=1)
    found = retriever.invoke("pipe")
    before = client.watch().token
    assert client.patch([{"document_id": "patched", "metadata": {"stage": "paid"}}]).versions == [2]
    assert [(c["action"], c["object"]) for c in client.watch(before).changes] == [("patched", "doc:patched")]
    assert [document.metadata["stage"] for document in retriever.recheck(found)] == ["paid"]
    assert client.document_ids(filter={"stage": "paid"}) == ["patched"]
    with pytest.raises(ValueError, match="empty"):
        client.document_ids(folders=[])


def test_a_folders_ids_lead_nowhere_else(cluster: Cluster, client: picket.Client, tmp_path: Path) -> None:
    places = {name: "intake" for name in ("in-kept", "in-deleted", "in-plain", "in-retracted", "in-old", "in-new")}
    places |= {"out-1": "open", "out-2": "open"}
    client.write_permissions(
        [
            {"add": {"object": f"doc:{name}", "relation": "parent", "subject": f"folder:{at}"}}
            for name, at in places.items()
        ]
    )
    moves = {"out-1": "in-kept", "out-2": "in-deleted", "in-new": "in-old"}
    client.put([{"id": name, "chunks": [{"text": name}]} for name in places if name not in moves])
    lines = [{"id": new, "moved_from": [old], "chunks": [{"text": old}]} for new, old in moves.items()]
    feed = tmp_path / "feed.jsonl"
    feed.write_text("".join(json.dumps(line) + "\n" for line in [*lines, {"id": "in-deleted", "deleted": True}]))
    command = [os.environ["PICKET"], "import", "--url", cluster.urls[0], str(feed)]
    subprocess.check_call(command, env={**os.environ, "PICKET_KEY": cluster.key, "XDG_CACHE_HOME": str(tmp_path)})
    client.retract([{"document_id": "in-retracted"}])

    assert client.document_ids(folders=["intake"]) == ["in-new", "in-plain"]
    everything = client.document_ids(folders=["intake"], out_of_service=True)
    assert everything == ["in-new", "in-old", "in-plain", "in-retracted"]
    client.retract([{"document_id": name} for name in everything])
    assert client.document_ids(folders=["intake", "open"]) == ["out-1", "out-2"]


def test_a_counted_search_stays_hybrid_down_to_its_min_similarity(client: picket.Client) -> None:
    def towards(x: float, y: float) -> list[float]:
        return [x, y] + [0.0] * 62

    near: picket.Document = {"id": "by-meaning", "chunks": [{"text": "deluge", "vector": towards(1, 1)}]}
    worded: picket.Document = {"id": "by-words", "chunks": [{"text": "flood", "vector": towards(-1, 0)}]}
    share(client, "hybrid", near, worded)
    for least, ids in [(0.65, {"by-meaning", "by-words"}), (0.8, {"by-words"})]:
        found = client.search("flood", user="hybrid", vector=towards(1, 0), count=True, min_similarity=least)
        assert {result.citation.document_id for result in found} == ids
        assert (found.total, found.total_is_by_words) == (1, True)
