# folder-import-ends-hand-move

- **Found by** the check of imports, which a model ran.
- **How it showed.** After a nightly `import --folders`, a feed's unchanged export undid a person's move.
- **Cause.** The source `folders` took the parent over from `hand`.
- **Fix.** `folders` takes over from nobody. A feed that takes over a person's placement leaves it pinned against the sources that the person overruled.
- **Test.** `TestNoSourceMovesWhatAnotherHasPlaced`.
- **Cost.** The pin has a new field.
