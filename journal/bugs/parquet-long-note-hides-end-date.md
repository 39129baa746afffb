# A long note hid a document's end

Found by an independent check of loads, run by a model.

**How it showed.** An ignored `valid_until` of over 64 bytes was passed over.

**Cause.** Long text was taken for a body.

**Fix.** It is searched if its heading names an end.

**Test.** `TestALongNoteUnderAHeadingForAnEndCannotBeIgnored`.
