# one-failed-erasure-ends-all-erasing-of-a-segment

- **Found by** a model, testing disk faults.
- **How it showed.** A node on a disk with no room for a merge lacked descriptors for 8 s. It never erased from that segment again, and `picket status` exited with 0.
- **Cause.** Any error marked the segment spoilt, which only a merge ended. Status knew only of failures to erase content.
- **Fix.** The rows stay owed, each sweep writes them again, and status and receipts read the debt. See [erasure debts](../erasure-debts.md).
- **Test.** `TestAFailedErasureIsReportedAndWrittenAgain`, `TestTheChangesOfAFailedPatchAreWrittenByTheNext`.
