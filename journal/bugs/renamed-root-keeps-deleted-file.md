# A file deleted from a renamed root stayed in service

- **Found by** the check of imports, which a model ran.
- **It showed** when the deleted file was served for good under its old id.
- **Cause.** Only documents under the imported paths could be gone.
- **Fix.** What is left in a folder that has moved into the import, and is off the disk, is withdrawn under the usual guard. See [the options](../links-between-files.md).
- **Test.** `TestAFileThatIsDeletedFromARenamedRootIsWithdrawn`.
- **Cost.** The guard may refuse such an import until `--max-removals` is given.
