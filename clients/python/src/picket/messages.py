"""The API's messages. Requests are plain dictionaries, with the field names that picket.proto documents."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date, datetime
from typing import Any, Literal, Required, Self, TypedDict

Json = dict[str, Any]
Value = str | int | float | date

Condition = TypedDict(
    "Condition",
    {
        "eq": Value,
        "one_of": Sequence[Value],
        "gt": Value,
        "gte": Value,
        "lt": Value,
        "lte": Value,
        "exists": bool,
        "not": "Condition",
    },
    total=False,
)


class Within(TypedDict, total=False):
    folders: Sequence[str]
    documents: Sequence[str]


class Recency(TypedDict, total=False):
    key: Required[str]
    days: int


class SearchOptions(TypedDict, total=False):
    vector: Sequence[float]
    limit: int
    mode: Literal["SEARCH_MODE_KEYWORD", "SEARCH_MODE_VECTOR", "SEARCH_MODE_HYBRID"]
    min_similarity: float
    filter: Mapping[str, str]
    where: Mapping[str, Condition]
    within: Within
    plain: bool
    prefer_recent: Recency
    sort: str
    count: bool
    facets: Sequence[str]
    max_per_document: int
    context: int
    page_token: str
    at_least: Sequence[str]
    wait_for_index: bool
    require_complete: bool


class Chunk(TypedDict, total=False):
    text: str
    vector: Sequence[float]
    metadata: Mapping[str, str]


class Document(TypedDict, total=False):
    id: Required[str]
    chunks: Required[Sequence[Chunk]]
    title: str
    metadata: Mapping[str, str]
    metadata_lists: Mapping[str, Sequence[Value]]
    expires_at: datetime
    never_expires: bool
    expected_version: int
    source_version: int
    reinstate: bool
    based_on: str
    moved_from: Sequence[str]
    moved_at: datetime


class Patch(TypedDict, total=False):
    document_id: Required[str]
    metadata: Mapping[str, str]
    metadata_lists: Mapping[str, Sequence[Value]]
    remove: Sequence[str]
    expected_version: int


class Selection(TypedDict, total=False):
    """filter and where need the scope admin."""

    folders: Sequence[str]
    filter: Mapping[str, str]
    where: Mapping[str, Condition]


class Retraction(TypedDict, total=False):
    document_id: Required[str]
    chunks: Sequence[int]
    expected_version: int


class SynonymRule(TypedDict, total=False):
    """A search for any of the words also finds the others, or else those of finds, if that is set."""

    words: Required[Sequence[str]]
    finds: Sequence[str]


class Relationship(TypedDict, total=False):
    """A viewer or member may have until or never_ends. The subject of inherit is "false"."""

    object: Required[str]
    relation: Required[Literal["member", "viewer", "blocked", "parent", "requires", "inherit"]]
    subject: Required[str]
    until: datetime
    never_ends: bool


class Level(TypedDict):
    object: str
    level: int


class Change(TypedDict, total=False):
    """Has exactly one of its keys."""

    add: Relationship
    remove: Relationship
    set_level: Level
    suspend: str
    resume: str


class WriteOptions(TypedDict, total=False):
    request_id: str
    based_on: str


class Load(TypedDict, total=False):
    """Makes a put a feed's, which skips what is unchanged, lifts no restriction, and may name moves."""

    source: str


class PutOptions(WriteOptions, total=False):
    load: Load


class PermissionOptions(WriteOptions, total=False):
    allow_unknown: bool
    source: str
    authoritative: bool


@dataclass(frozen=True)
class Citation:
    """Names a passage, so that check can say later whether it may still be shown."""

    document_id: str
    version: int
    chunk: int


@dataclass(frozen=True)
class Passage:
    citation: Citation
    text: str
    chunk_metadata: dict[str, str]


@dataclass(frozen=True)
class Result(Passage):
    score: float
    title: str
    metadata: dict[str, str]
    metadata_lists: dict[str, list[Any]]
    matches: list[slice]
    """Where the query's words stand in the text."""
    context: list[Passage]

    @classmethod
    def from_json(cls, result: Json) -> Self:
        document, version = result["documentId"], int(result["version"])
        return cls(
            citation=Citation(document, version, result.get("chunk", 0)),
            text=result.get("text", ""),
            chunk_metadata=result.get("chunkMetadata", {}),
            score=result.get("score", 0.0),
            title=result.get("title", ""),
            metadata=result.get("metadata", {}),
            metadata_lists=result.get("metadataLists", {}),
            matches=[slice(match.get("start", 0), match["end"]) for match in result.get("matches", [])],
            context=[_passage(document, version, near.get("chunk", 0), near) for near in result.get("context", [])],
        )


def _passage(document: str, version: int, position: int, chunk: Json) -> Passage:
    return Passage(Citation(document, version, position), chunk.get("text", ""), chunk.get("metadata", {}))


@dataclass(frozen=True)
class Facet:
    values: dict[str, int]
    """How many of the matching documents have each value, the commonest first."""
    partial: bool
    """There may be more values, or higher counts."""
    left_out: bool
    """Too many documents match for their values to be counted."""

    @classmethod
    def from_json(cls, facet: Json) -> Self:
        values = {counted.get("value", ""): counted["count"] for counted in facet.get("values", [])}
        return cls(values, facet.get("partial", False), facet.get("leftOut", False))


@dataclass(frozen=True)
class Results:
    """One page of results, best first. It can be iterated."""

    results: list[Result]
    snapshot: str
    partial: bool
    next_page_token: str
    interpreted: str = ""
    """How the text was run, if that may not be what was meant."""
    total: int | None = None
    """The matching documents over all pages, if count or facets was set."""
    total_is_lower_bound: bool = False
    facets: dict[str, Facet] = field(default_factory=dict)
    corrections: dict[str, list[str]] = field(default_factory=dict)
    """The words that were searched for in place of each typo."""
    total_is_by_words: bool = False
    """The results are hybrid, and total and facets leave out documents that match only by meaning."""

    def __iter__(self) -> Iterator[Result]:
        return iter(self.results)

    def __len__(self) -> int:
        return len(self.results)

    @classmethod
    def from_json(cls, answer: Json) -> Self:
        return cls(
            results=[Result.from_json(result) for result in answer.get("results", [])],
            snapshot=answer["snapshot"],
            partial=answer.get("partial", False),
            next_page_token=answer.get("nextPageToken", ""),
            interpreted=answer.get("interpreted", ""),
            total=answer.get("total"),
            total_is_lower_bound=answer.get("totalIsLowerBound", False),
            total_is_by_words=answer.get("totalIsByWords", False),
            facets={facet["key"]: Facet.from_json(facet) for facet in answer.get("facets", [])},
            corrections={typo["typed"]: typo["words"] for typo in answer.get("corrections", [])},
        )


@dataclass(frozen=True)
class StoredDocument:
    id: str
    version: int
    title: str
    metadata: dict[str, str]
    metadata_lists: dict[str, list[Any]]
    expires_at: datetime | None
    passages: list[Passage]
    """Retracted chunks are left out."""
    snapshot: str
    title_withheld: bool = False
    """This copy lacks the title, so to edit it and put it would lose that."""
    metadata_withheld: bool = False
    """The same, for some of the metadata."""

    @classmethod
    def from_json(cls, answer: Json) -> Self:
        document, version = answer["document"], int(answer["version"])
        chunks = enumerate(document.get("chunks", []))
        return cls(
            id=document["id"],
            version=version,
            title=document.get("title", ""),
            metadata=document.get("metadata", {}),
            metadata_lists=document.get("metadataLists", {}),
            expires_at=datetime.fromisoformat(document["expiresAt"]) if "expiresAt" in document else None,
            passages=[_passage(document["id"], version, position, chunk) for position, chunk in chunks if chunk],
            snapshot=answer["snapshot"],
            title_withheld=answer.get("titleWithheld", False),
            metadata_withheld=answer.get("metadataWithheld", False),
        )


@dataclass(frozen=True)
class Written:
    token: str
    versions: list[int]
    """For a put, each document's new version."""
    changed: list[bool]
    """For permissions, whether each change made a difference."""
    held: list[Json]
    """For permissions, the changes that were held back because they would open access."""
    outcomes: list[Json] = field(default_factory=list)
    """For a load, what became of each document."""
    other_documents: list[str] = field(default_factory=list)
    """For a retraction, the documents that it has closed too, wholly or in part, since the text has moved to them."""

    @classmethod
    def from_json(cls, answer: Json) -> Self:
        versions = [int(version) for version in answer.get("versions", [])]
        changed, held, outcomes = (answer.get(name, []) for name in ("changed", "held", "outcomes"))
        return cls(answer["token"], versions, changed, held, outcomes, answer.get("otherDocuments", []))


@dataclass(frozen=True)
class Changes:
    changes: list[Json]
    """Each has an action and an object, and may have a subject."""
    token: str
    """Where the next watch goes on."""
    caught_up: bool


def to_json(value: object) -> object:
    """Encodes what the json module can't."""
    if isinstance(value, datetime) and value.utcoffset() is None:
        raise ValueError(f"the time {value} has no time zone")
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "tolist"):  # a NumPy array or number
        return value.tolist()
    raise TypeError(f"a request can't hold a {type(value).__name__}")
