# release-gives-up-held-version-that-returns

Found by the independent check of what `picket release` does after a loss, which a model ran.

**How it showed.** Release gave up the copy of a held document's latest version. An import brought the version back, and the next edit lost it.

**Cause.** A copy that has been given up is never stored again.

**Fix.** Release spares the copy of each version that it asks to have put again.

**Test.** `TestReleaseKeepsTheCopyOfAVersionThatCanBePutAgain` in e2e.

**Cost.** If the document is retracted or replaced instead, a second release gives the copy up. A lost copy of a latest version that still has its own content is given up as before.
