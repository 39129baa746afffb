# An empty replacement shed a retraction

**Found** by an independent check of the fixes, run by a model.

**How it showed.** A reworded file that replaced a retracted one under another name was served if the first import found it empty, as while it is being copied.

**Cause.** `findMissing` links only new files with text. So the cut was dated, and after that no import suspects a file by its folder alone.

**Fix.** [The file's entry in the register names the missing one.](../suspects-that-cannot-be-loaded-yet.md)

**Test.** `TestAReplacementThatIsEmptyAtFirstGetsTheRestrictionsWithItsText`.
