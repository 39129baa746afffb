# split-over-two-nights-escapes-purge

Found by a test of the links between versions, which a model wrote and ran.

**How it showed.** Text was cut from a file one night, and saved as another the next. A purge of that left it in the first file's kept versions.

**Cause.** The link started at the giver's present version, which never had the text.

**Fix.** A cut records the last version that had its sentences, and the link starts there.

**Test.** `TestAnActOnAnyIDReachesThePlacesOfItsFileAndNoOthers`, which now splits over two nights.

**Cost.** A number in each cut.
