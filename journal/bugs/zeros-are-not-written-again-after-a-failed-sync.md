# zeros-are-not-written-again-after-a-failed-sync

- **Found by** a model, testing disk faults.
- **How it showed.** By reading: an erasure whose sync had failed succeeded at the next sweep without writing. A failure to zero the files of old segments was only logged.
- **Cause.** Zeroing skips what reads as zeros, and after a failed sync the page cache has zeros that the disk lacks.
- **Fix.** A retry, and all shredding, writes without reading. Failures to remove or shred are debts, which status reports.
- **Test.** `TestZerosAreWrittenAgainAfterAFailedSync`, `TestAnOldFileThatCannotBeZeroedIsReported`.
