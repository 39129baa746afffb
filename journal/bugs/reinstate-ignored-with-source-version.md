# A source_version kept --reinstate from working

- **Found by** the check of imports, which a model ran.
- **It showed** as `import --reinstate` that exited with 0 and served nothing.
- **Cause.** An equal `source_version` was outdated, whatever else had changed.
- **Fix.** A load may write the stored `source_version` again, if it reinstates, or has the same content and other restrictions. It postpones no expiry then.
- **Test.** `TestTheSameSourceVersionCanBeReinstated`.
- **Cost.** None.
