# deleting-purged-mail-retracts-all-new-mail

**Found by** a model.

**How it showed.** A purged message's file was deleted. From then on every new message with the firm's footer was retracted whole, in any folder, though twenty served messages had that footer.

**Cause.** The rule for a missing file counted any shared sentence that wasn't declared stock.

**Fix.** A sentence that three files or more serve to all of the new file's readers is a form, and says nothing of where that comes from (`tree/forms.go`). It still counts in the import that sees the loss, since a draft may change its name and all of its own sentences at once, but never between two messages, which nobody edits. Later it brings other files only walls, a level and holds, which close to those who were kept out, and no retraction or expiry. The missing file's retracted text, its footer included, is [held back by itself](../quotations.md) until somebody answers, or declares the footer stock.

**Test.** `TestAFooterDoesNotPassOnTheRestrictionsOfAMissingFile`.
