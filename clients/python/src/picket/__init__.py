"""Client of Picket, the search that never returns what the asker may not see."""

from picket.client import AsyncClient, Client
from picket.errors import PicketError
from picket.messages import (
    Change,
    Chunk,
    Citation,
    Condition,
    Document,
    Facet,
    Passage,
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
    "Chunk",
    "Citation",
    "Client",
    "Condition",
    "Document",
    "Facet",
    "Passage",
    "PicketError",
    "Result",
    "Results",
    "Retraction",
    "SearchOptions",
    "StoredDocument",
    "SynonymRule",
    "Written",
]
