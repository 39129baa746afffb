# figure-is-served-in-wrong-section-of-its-format

**Found by** a model.

**How it showed.** 25.0k was served as 0.0M, and "No" as "Yes".

**Cause.** The library picks a format's section by the sign alone.

**Fix.** The section is picked by its conditions, and the library only writes the number in it. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestACellIsReadAsItIsShown`.
