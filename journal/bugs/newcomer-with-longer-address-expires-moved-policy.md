# A newcomer with a longer address expired the moved policy

- **Found by** an independent check of the fixes to feeds' dates, which a model ran.
- **It showed** when the old id of the policy for "4 Mill Lane" was used for a lapsed one for "4 Mill Lane, Flat 2". Both expired.
- **Cause.** Whatever followed a comma at the end was taken for a note.
- **Fix.** A comma sets off no note where it only adds names or short numbers to a name. Words such as "Void", and those that end in "ed", are no names.
- **Considered.** Cutting off only what has no capital or number would serve a document past its date after ", Void" or " [Ended 1 May]".
- **Test.** `TestACommaWithinANameOrAddressSetsOffNoNote`.
- **Cost.** After a name, a note such as ", Erloschen" makes a newcomer, and needs `picket expire`. ", flat 2" and " (Flat 2)" are still notes, which closes.
