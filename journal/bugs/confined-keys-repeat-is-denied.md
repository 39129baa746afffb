# The repeat of a confined key's write was denied

**Found by.** An independent check of clients and keys, run by a model.

**How it showed.** A request that unfiled a document was `permission_denied` when repeated with its id.

**Cause.** The check went by the present parents, before the store could find its receipt.

**Fix.** Before it denies, the gateway asks the store whether that very request was applied. A probe with an unreadable body failed, since leaders refuse those before they look for a receipt.

**Test.** `TestAKeyOfAFolder`.
