# One claim's wall went to the forms of all later claims

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when a walled claim's scanned `forms/claim-form.pdf` was deleted or scanned again. 30 typed forms were hidden.
- **Cause.** That of [the photos](photos-of-one-name-stop-imports.md). Besides, heirs that were recorded while a name was rare stayed for good. And a claim that was deleted as another came was paired with it by names and blank forms.
- **Fix.** An heir in another folder is recorded under the name or mark that speaks for it, and lapses when that becomes common. A common name or form follows a vanished folder only to one that has its other files or its name.
- **Test.** `TestClaimsWithTheSameNamesAndFormsShareNoWalls`.
- **Cost.** The field `presumed` in the register. Below 16 folders, two names still make an heir. Two files that both have text are compared as before, so a deleted typed form still closes a namesake of the same night.
