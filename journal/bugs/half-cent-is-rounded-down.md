# half-cent-is-rounded-down

**Found by** a model.

**How it showed.** 2.175 was served as 2.17, and shown as 2.18.

**Cause.** The library rounds the binary fraction.

**Fix.** A number that lies just halfway, in decimal, is moved a little from zero first. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestACellIsReadAsItIsShown`.
