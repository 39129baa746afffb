# filter-misses-document-in-debt

Open. An independent check, which a model ran, found that a filter on an innocent phrase misses a document without `partial` while its fingerprints are owed.

Short values are now compared at the time of the read, but shards index no phrase of a document in debt, so the gateway never sees the candidate.
Setting `partial` needs shards to report the documents that they passed over. That was not built.
