# passing-read-error-makes-searches-partial-for-good

- **Found by** a model, testing disk faults.
- **How it showed.** One failed read on each of a shard's disks left every search partial until the nodes were restarted, and status reported a loss.
- **Cause.** A failed read marked the blob damaged, and only a peer's copy cleared the mark.
- **Fix.** A node reads its damaged blobs again every second, within a twentieth of its time. One that passes its checksums is sound. That covers kept versions too, which no repair fetches.
- **Test.** `TestContentThatReadsBackIsNoLongerMissing`.
