# A first parent shed an imported `viewer_until`

**Found by** a tester of moves and loads, run by a model.

**How it showed.** The ended viewer read through the new parent.

**Cause.** The end was its source's alone and had never had a grant, so it seemed to be waiting for one.

**Fix.** After its parents, a load gives such an end the source `exported-ends` too, and that waits for no grant.

**Test.** `TestAnImportedEndWithoutAGrantHoldsUnderALaterFirstParent`, in internal/ingest/importer.
