# `PicketRetriever(k=0)` returned ten documents

**Found** by an independent check of clients and connectors, run by a model. 

**Cause.** The API takes a limit of 0 for its default.

**Fix.** The retriever returns none.

**Test.** `test_the_retriever`.
