# name-refilled-in-one-import

- **Found by** the design review, which a model ran.
- **How it showed.** A wall on a file's first name missed it once it was archived and its second name refilled.
- **Cause.** No link was stored from an id that stayed in use.
- **Fix.** The links into that id lead to the archived file. The version that left tells a repeat of the call from the next night's.
- **Test.** `TestAClosingOfAnOldIDReachesItsFilesPlacesAndNoOther`, `TestAnUnnumberedRefillClosesBothFiles`.
- **Cost.** A write that reuses a linked id reads the keys of all links once.
