# A folder's retraction passed over a released old id

Found by a model, from reading the code.

**How it showed.** A person had released a withdrawn old id. `retract --folder` left it out, so its next line would serve it.

**Cause.** The selection kept a former id only while a question held it.

**Fix.** It also keeps one that is `released`.

**Test.** `TestARetractionBySelectionCoversOrNamesWhatAnImportWouldServeAgain`.
