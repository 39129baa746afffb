# A fenced site of 0.3.0 confirmed a revocation

- **Found by** a tester of the fence.
- **It showed** when that site came back on the new release without its version store.
- **Cause.** A missing clearance meant that no archive was kept, but 0.3.0 writes none.
- **Fix.** Under protocol 6 a gateway that starts waits for the version store to say.
- **Test.** `TestAClusterOfTheLastReleaseMayKeepAnArchiveWithoutAClearance`.
- **Cost.** Until `upgrade finalize`, that holds for a cluster without an archive too.
