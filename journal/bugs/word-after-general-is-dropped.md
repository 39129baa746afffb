# word-after-general-is-dropped

**Found by** a model.

**How it showed.** 14 in the format `General" days"` was served as 14.

**Cause.** The library drops whatever stands around `General`.

**Fix.** That of [negative-figure-loses-its-sign](negative-figure-loses-its-sign.md).

**Test.** `TestACellIsReadAsItIsShown`.
