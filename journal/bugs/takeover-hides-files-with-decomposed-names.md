# A takeover hid files with decomposed names

A model found it.

**How it showed.** After `connect --moved`, files below a name in decomposed Unicode were served to nobody, unlisted.

**Cause.** The import kept the stored spelling, while the gates went by the composed one.

**Fix.** A share's ids are always composed, so such a document moves, with its restrictions.

**Test.** `AServersNamesAreTakenAsTheyAre`, in `e2e/connect/moves_test.go`.
