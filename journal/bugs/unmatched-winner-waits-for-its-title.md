# A winner that didn't match waited for its title

`TestClustersThatDifferOnlyInWhatIsHiddenGiveTheSameAnswer` found it on an overloaded machine, in two runs of three. An answer with operators from stale shards was `partial` for no reason.

**Cause.** A shard may propose a chunk that only its text shows not to match. If that document's title had been cleared in a second write, as after a slow retraction, the gateway blamed the title, and waited for the shard.
The first guess, that values were still unchecked, was wrong.

**Fix.** Only a wrong score calls for that wait. A shard that really lacks a cleared title is [noticed by the mirror](shard-between-retraction-and-its-check-miscounts.md).

**Test.** The same one. It shows the bug on any machine only if `markTimeout` is cut to nothing.
