"""Client of Picket, the search that never returns what the asker may not see."""

from picket.client import AsyncClient, Client
from picket.errors import PicketError
from picket.messages import (
    Change,
    Changes,
    Chunk,
    Citation,
    Condition,
    Document,
    Facet,
    Passage,
    Patch,
    Result,
    Results,
    Retraction,
    SearchOptions,
    StoredDocument,
    SynonymRule,
    Written,
)

__all__ = [
    "AsyncClient",
    "Change",
    "Changes",
    "Chunk",
    "Citation",
    "Client",
    "Condition",
    "Document",
    "Facet",
    "Passage",
    "Patch",
    "PicketError",
    "Result",
    "Results",
    "Retraction",
    "SearchOptions",
    "StoredDocument",
    "SynonymRule",
    "Written",
]
