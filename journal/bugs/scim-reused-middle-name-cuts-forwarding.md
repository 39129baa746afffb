# scim-reused-middle-name-cuts-forwarding

- **Found by** the check of clients, which a model ran.
- **How it showed.** A wall on a user's first name closed the newcomer who had taken her second, and missed her.
- **Cause.** Reusing a name cut its links, and left those that led to it.
- **Fix.** Those are first made to lead where its own did.
- **Test.** `TestANewcomerToAMiddleNameCutsNobodyOff`, `TestAClosingOfAnOldIDReachesItsFilesPlacesAndNoOther`.
- **Cost.** A write that reuses a linked id reads the keys of all links once.
