# A stopped archive still held revocations back

- **Found by** an independent check of the fence's fixes, run by a model.
- **It showed** at a gateway that started without the version store.
- **Cause.** A gateway saved its clearance again just after `archive stop` had deleted it.
- **Fix.** Each gateway deletes it once it has stopped watching.
- **Test.** Only that check's script.
