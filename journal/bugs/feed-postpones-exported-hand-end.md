# After an export and import, a feed postponed a person's end

**Found by** a tester of moves and loads, run by a model.

**How it showed.** The feed's unchanged file let the ended viewer back in.

**Cause.** The export wrote a plain `until`, which became the importing source's alone.

**Fix.** Such an end also gets a row of its own, which loads with the second source `exported-ends`. The source `hand` would not do, since an old export could then postpone an end.

**Test.** `TestAFeedPostponesNoExportedEndThatAPersonSet`, in internal/ingest/importer.
