# A stopped archive still held revocations back

- **Found by** a tester of the fence's fixes, which was a model.
- **It showed** at a gateway that started without the version store.
- **Cause.** A gateway saved its clearance again just after `archive stop` had deleted it.
- **Fix.** Each gateway deletes it once it has stopped watching.
- **Test.** Only the tester's script.
