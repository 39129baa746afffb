# A total lacks a result that was put and patched during the search

**Found by** an independent check of [the fix for patches during a search](patch-during-search-is-missed.md), run by a model. That fix caused it, and no release has it.

**How it showed.** A sorted search without a query or a filter returned two documents, and its total and facets counted one. It took a shard that was slow to hear of the writes, or 1 answer in 10,736 beside a feed.

**Cause.** The results took in patched documents if there was a filter or a sort key, and the count only if there was a filter.

**Fix.** Both go by `judgesPatched`. The count also takes the patches that only the results' lists lack, since the two are listed at different times.

**Test.** `TestAResultThatWasPutAndPatchedDuringASearchIsCounted`. A first draft panicked if a shard answered for the results and not for the count, which `TestAShardThatFailsBeforeTheCountLeavesItsPatchedDocumentUncounted` shows.
