# A replica's start erased the note of a neighbour whose disk was being put back

- **Found by** an independent check of the cluster, run by a model.
- **It showed** as a store that had gone back, and took writes without waiting for a gateway that only its notes knew.
- **Cause.** Each start removed the machine's notes whose directories were missing just then. That was harmless until notes named the gateways.
- **Fix.** A note goes only a day after its directory was first missed, or a minute if the machine has over 1,000 notes.
- **Test.** `TestANoteOutlastsEachShortAbsenceOfItsDirectory`.
- **Rejected.** Going by the note's own age, since a store may have been down for long before its disks are put back.
