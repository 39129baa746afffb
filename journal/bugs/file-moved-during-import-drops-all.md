# A file that moved during an import lost everything

- **Found by** the check of imports, which a model ran.
- **It showed** when `current.md` replaced `previous.md` between the import's two reads, and was stored as an edit.
- **Cause.** The second read compared only the id.
- **Fix.** It compares the digest, and fails if that has changed. See [the options](../links-between-files.md).
- **Test.** `TestAFileThatChangesDuringAnImportIsNotLoaded`.
- **Cost.** Each file is hashed twice more. An import of a folder that is being written to may need a second run.
