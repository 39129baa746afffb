# release-retracts-and-erases-unlisted-new-ids

Found by the independent check of what `picket release` does after a loss, which a model ran.

**How it showed.** Release retracted a renamed file's old id. The retraction followed the link to the new id, which it never named.

**Cause.** It listed what it asked for, not what the write changed.

**Fix.** It reads the write from the history, and lists every document that it reached.

**Test.** `TestReleaseNamesAllThatItRetracts` in e2e.

**Cost.** The new id is still retracted, since a rename can't be told from a purge.
