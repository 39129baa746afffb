# Confirming a purge erased the replacement

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** The help said to run the command again, and that was a new purge.

**Cause.** The command had no way to ask for a receipt alone, and the API refused one once the document was put again.

**Fix.** `purge --receipt`, which the help, the receipt and the error now advise. It works after a later put, and says that
that version is not purged.

**Test.** `TestConfirmingAPurgeSparesTheReplacement`.

**Cost.** None. A repeat without the flag is still a new purge: refusing it would stop programs that purge an id twice.
