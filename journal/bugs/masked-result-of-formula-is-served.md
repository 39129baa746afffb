# masked-result-of-formula-is-served

**Found by** a model.

**How it showed.** A formula's text was served though its format showed only asterisks.

**Cause.** The library doesn't format such a result.

**Fix.** Each cell is read by its own format in one place (`extract/workbookcell.go`), for typed and computed text alike. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestACellIsReadAsItIsShown`.
