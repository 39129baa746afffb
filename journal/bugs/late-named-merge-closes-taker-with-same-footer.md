# A merge that was named late closed a taker with the same footer

- **Found by** an independent check of [merges named late](reversed-merges-named-late-keep-readers.md), which a model ran.
- **It showed** in a feed of changes. c had taken b's text, and b named the closed a a night after it got a's. c, which had only a's footer, was closed. No release had it.
- **Cause.** Stock sentences were counted only in the input, which had one record.
- **Fix.** A sentence that the new id had already, and that a taker keeps, is also counted among 1,000 stored documents (`sample` in `DescribeDocuments`).
  Asking for most of a's sentences instead would have served a single clause.
- **Test.** `TestALateNamedMergeSparesATakerWithOnlyTheFooter`.
- **Cost.** Such an import reads those documents. A footer that fewer than five of them and of the input have still closes c, with a warning.
