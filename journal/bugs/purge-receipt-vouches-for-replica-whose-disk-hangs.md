# purge-receipt-vouches-for-replica-whose-disk-hangs

- **Found by** a model, testing disk faults.
- **How it showed.** A receipt named as erased a replica whose disk hung with the text written and not yet synced.
- **Cause.** The node looked only at the blob store's table, which a blob enters after its sync.
- **Fix.** A receipt waits for the puts that were under way when the node was first asked, and then for a sweep that has seen them.
- **Test.** `TestAReceiptWaitsForAPutThatHangs`.
