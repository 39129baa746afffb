# A first parent in a large load shed ends and revocations

- **Found by** an independent check of the fixes, run by a model. [Narrowing a revoked group's wall](revoked-broad-group-hides-moved-file-from-all.md) widened it.
- **It showed** when a load of over 10,000 changes gave a thing its first parent, and a later write of it let the excluded viewer into that folder.
- **Cause.** A first parent was not judged again when its temporary wall came down, as by then the store can't tell the exclusions that came with the load from earlier ones.
- **Fix.** At the move it notes the earlier ones, under `FirstPlace1/`, and judges by just those when the wall comes down.
- **Not chosen.** Judging by all of them would wall off the readers of an imported export, whose revocations follow its parents.
- **Cost.** A folder's first parent behind a temporary wall reads each thing in it that has an end or a revocation.
- **Test.** `TestAFirstParentInALoadOfSeveralWritesIsJudgedAsInOne`.
