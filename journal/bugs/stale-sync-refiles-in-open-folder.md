# stale-sync-refiles-in-open-folder

- **Found by** the check of imports, which a model ran.
- **How it showed.** A stale sync removed a parent, and `--folders` then filed the document in an open share.
- **Cause.** A load in doubt gave up its source's claim with the fact.
- **Fix.** The fact goes, and the place stays reserved for the source. Such a load also stays a source of shared restrictions.
- **Test.** `TestOnlyAWholeAndCurrentFileGivesADocumentBackToItsFolder`.
- **Cost.** One pin for each such parent, until a whole sync.
