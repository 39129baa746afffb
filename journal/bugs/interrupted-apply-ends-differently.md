# An interrupted list of restrictions ended differently

- **Found by** the seeded test of restores, once it had `requires` and ends.
- **It showed** as innocent readers who were kept out.
- **Cause.** A second run repeated earlier moves among folders that later ones had rearranged.
- **Fix.** The origin notes the step that is under way, and a second run begins there.
- **Test.** `TestARestoreToAnyRevisionHidesAllThatALaterStateHid`, at seed 26. No test kills the command itself.
