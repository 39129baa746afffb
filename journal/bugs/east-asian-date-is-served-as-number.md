# east-asian-date-is-served-as-number

**Found by** a model.

**How it showed.** A date in one of East Asia's built-in formats was served as its count of days.

**Cause.** The library knows those only for one country at a time.

**Fix.** They are written as ISO dates and times. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestACellIsReadAsItIsShown`.
