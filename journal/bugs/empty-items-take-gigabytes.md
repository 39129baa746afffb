# empty-items-take-gigabytes

**Found by** the stress run, which a model ran.

**How it showed.** Eight puts of 4 KB, gzipped, each with 2 million empty documents, took 2.1 GiB before they were refused.

**Cause.** Parts were counted only in requests over 4 MB, lists were checked only after decoding, and no lane was charged for what was decoded. Messages outside of lists, and strings in JSON lists, were not counted at all.

**Fix.** A list of over 10,000 documents, changes, retractions or ids is refused while it is counted. A request of over 2,048 parts is charged 200 bytes for each before it is decoded, and so are MCP's and SCIM's. Connect gives a codec no context, so the codec hands such a request on undecoded, to the first interceptor that needs it. The charge doesn't count towards a write's size, or a revocation could be taken for a bulk write.

**Test.** `TestARequestPastALimitIsRefusedUndecoded`, `TestPartsAreChargedBeforeTheyAreDecoded`, `TestABodyOfTooManyValuesIsRefusedUndecoded`.

**Cost.** The body of a request of many parts is copied once. A lane admits fewer of those at a time. A SCIM body may have 2 million tokens, which is 500,000 members at most.
