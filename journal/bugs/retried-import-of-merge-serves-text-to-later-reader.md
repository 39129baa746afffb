# retried-import-of-merge-serves-text-to-later-reader

**Found by** a model, which was testing [the rule for moves](../a-move-takes-effect-at-one-point.md).

**How it showed.** An import of a merge failed at its text. A contractor was then given the host, and the next import served him the other document's text.

**Cause.** The import said that its copies were made before it stored the text, so the next one compared no readers. Release 0.4.0 didn't either.

**Fix.** A move's debt ends only with its line.

**Test.** `TestAGrantBetweenAFailedMergeAndItsTextIsCompared`.
