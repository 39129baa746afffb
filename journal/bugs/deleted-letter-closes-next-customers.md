# A deleted letter closed the next customer's

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when a restricted refusal was deleted, and another claim got its own nights later.
- **Cause.** The same name overrode the test for a template, however many folders had it.
- **Fix.** A link to a file that fills in the same form anew is taken back (`dropForms`). See [alike files](../alike-files.md).
- **Test.** `TestTheNextCustomersLetterIsServed`.
- **Cost.** A letter that is moved and has all of its particulars changed at once passes for another.
