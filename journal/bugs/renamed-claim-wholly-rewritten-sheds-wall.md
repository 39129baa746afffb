# A claim that was renamed and wholly rewritten shed its wall

- **Found by** work on [a renamed claim's note](renamed-claim-with-rewritten-note-sheds-wall.md), which a model did.
- **It showed** when a folder got an unrelated name while all of its files, whose names 16 folders share, were rewritten.
- **Cause.** By names and contents, that is one claim deleted and another made. 0.1.2 kept the wall, and so [walled new claims](deleted-typed-form-walls-new-claim.md) on honest nights.
- **Fix.** The register keeps each folder's inode and time of birth. A new folder that has those of another is guessed to be it. A reused inode is born later.
- **Test.** `TestARewrittenClaimKeepsItsWallAndANewOneGetsNone`.
- **Cost.** An entry for each folder, which outlasts it. A folder that is emptied and renamed for another use keeps its walls, and is listed.
- **Not mended** on a network share, outside Linux, for a folder that is copied and deleted, or before this release has imported it once.
- **Script.** `copied-claim-wholly-rewritten-sheds-wall` shows what is left.
