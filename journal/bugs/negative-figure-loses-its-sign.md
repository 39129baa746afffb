# negative-figure-loses-its-sign

**Found by** a model.

**How it showed.** -3 in the format `General;-General;` was served as 3. No release had this bug.

**Cause.** The section that writes the sign got the absolute value, and the library drops whatever stands around `General`.

**Fix.** The library writes only the number, and the section's words are put around it. Without words, the sign stays.

**Test.** `TestACellIsReadAsItIsShown`.
