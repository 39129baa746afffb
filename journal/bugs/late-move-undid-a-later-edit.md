# A late move undid a later edit

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** An abandoned put with `moved_from` arrived after the old id had been edited. It ended that id, and served the earlier text under the new one.

**Cause.** Only the new id was compared with the request's basis.

**Fix.** A new move is late if its old id has been written or confirmed since the basis. A caller who still waits repeats it.

**Test.** `TestALatePutUndoesNoLaterWordOfAFeed`.
