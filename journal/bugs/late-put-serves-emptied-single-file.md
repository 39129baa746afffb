# A late put served a singly imported file that had been emptied

- **Found by** a check of the fixes to late writes, which a model ran.
- **It showed** when a put hung, and the file was emptied and imported again by its own name.
- **Cause.** That import wrote nothing, and the store guarded only the roots of ids with a slash.
- **Fix.** An import confirms the root of a named file that isn't served, and every root is guarded.
- **Test.** `TestALatePutServesNoNamedFileThatALaterImportFoundEmpty`.
- **Cost.** One more write for such an import.
