# file-merged-into-served-one-sheds-end

**Found by** a model, with the twin of a move's steps.

**How it showed.** A file was moved onto one that was served, or into it. An end that was put on its old folder during the import, or before a failed one was repeated, didn't follow.

**Cause.** A served file's first copy counted as the move, though the giver was still in service.

**Fix.** Its copy is made afresh after the giver's withdrawal, or after the puts if the giver stays.

**Test.** `TestARestrictionFromBeforeAFilesMoveTookEffectFollowsIt`.
