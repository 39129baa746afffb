"""A LangChain retriever. It needs the extra "langchain"."""

import asyncio
from collections.abc import Sequence
from dataclasses import asdict
from functools import cache
from typing import Any

from langchain_core.callbacks import AsyncCallbackManagerForRetrieverRun, CallbackManagerForRetrieverRun
from langchain_core.documents import Document
from langchain_core.retrievers import BaseRetriever
from pydantic import ConfigDict, Field

from picket.client import Client
from picket.errors import PicketError
from picket.messages import Citation, Passage, Result, StoredDocument


class PicketRetriever(BaseRetriever):
    """Retrieves for one user. Make one for each request: they are cheap, and share the client."""

    model_config = ConfigDict(extra="forbid")  # a filter in the wrong place must not be dropped

    client: Client = Field(exclude=True)
    user: str = ""
    """Leave it empty if the client's credential names one."""
    k: int = 10
    options: dict[str, Any] = Field(default_factory=dict)
    """Any of SearchOptions. A list can't say that it is partial or corrected, so require_complete and plain are on."""

    def _get_relevant_documents(
        self, query: str, *, run_manager: CallbackManagerForRetrieverRun, k: int | None = None
    ) -> list[Document]:
        return self._search(query, k)

    async def _aget_relevant_documents(
        self, query: str, *, run_manager: AsyncCallbackManagerForRetrieverRun, k: int | None = None
    ) -> list[Document]:
        return await asyncio.to_thread(self._search, query, k)

    def _search(self, query: str, k: int | None) -> list[Document]:
        options: dict[str, Any] = {"limit": self.k, "require_complete": True, "plain": True, **self.options}
        if options.get("context"):
            raise ValueError("a Document has no place for context, nor could recheck judge it: use client.search")
        if k is not None:
            options["limit"] = k
        if options["limit"] == 0:  # which the API would take for its default
            return []
        return [_document(result) for result in self.client.search(query, user=self.user, **options)]

    def recheck(self, documents: Sequence[Document]) -> list[Document]:
        """Returns the retrieved documents that the user may still see, less any title or metadata since withheld."""
        citations = [Citation(d.metadata["document_id"], d.metadata["version"], d.metadata["chunk"]) for d in documents]
        verdicts = self.client.check_labels(citations, user=self.user)
        read = cache(self._read)
        kept: list[Document] = []
        for document, citation, (allowed, withheld) in zip(documents, citations, verdicts, strict=True):
            if allowed and not withheld:
                kept.append(document)
            elif allowed and (stored := read(citation.document_id)):
                cited = (citation.chunk, document.page_content)  # a patch gives the same text a new version
                kept += [
                    _relabelled(document, stored, p) for p in stored.passages if (p.citation.chunk, p.text) == cited
                ]
        return kept

    def _read(self, document_id: str) -> StoredDocument | None:
        try:
            return self.client.get(document_id, user=self.user)
        except PicketError as error:
            if error.code != "not_found":
                raise
            return None


def _relabelled(document: Document, stored: StoredDocument, passage: Passage) -> Document:
    own = {**stored.metadata, **stored.metadata_lists, **passage.chunk_metadata}
    metadata = {**own, "title": stored.title, "score": document.metadata.get("score"), **asdict(passage.citation)}
    return Document(document.page_content, metadata=metadata)


def _document(result: Result) -> Document:
    # The citation comes last, so that no document's own metadata can stand in for it.
    own = {**result.metadata, **result.metadata_lists, **result.chunk_metadata}
    metadata = {**own, "title": result.title, "score": result.score, **asdict(result.citation)}
    return Document(result.text, metadata=metadata)
