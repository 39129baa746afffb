# date-in-named-zone-is-taken-for-utc

**Found by** a model.

**How it showed.** A message of 20:30 PST was served, and filtered, as 20:30 UTC.

**Cause.** The library takes a zone's name for UTC, unless it is the importer's own.

**Fix.** Names that mean one thing have their offsets. With any other the date is left out, with a warning. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestTheHeadersOfAMessage`.
