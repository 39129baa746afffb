# A patch between pages repeated results

**Found by** an independent check of the core, run by a model.

**How it showed.** A client that tagged each result as it paged got the same ten documents on every page.

**Cause.** A page's token listed content ids, and a patch stores the same chunks under a new one.

**Fix.** The token also has a hash of each document's id and of the version that brought its text. A patched document isn't skipped either, since [a search waits for it](patched-document-leaves-searches.md).

**Cost.** Tokens are nearly twice as long. Shards don't know that hash, so the gateway drops such results and asks for more.

**Test.** `TestAPatchBetweenPagesRepeatsNothing`.
