# catch-up-hold-misses-copy

**Found by** the check of recovery, which a model ran.

**How it showed.** A copy of a held file that catch-up had withdrawn was never held.

**Cause and fix.** Catch-up was not changed for it. The importer now names every giver of a file's text, a withdrawn one included
(`tree/links.go`), and the version store passes on a giver's holds with every link (`receive`). That is from reading the code, not from bisecting.

**Test.** `TestACopyOfAHeldFileThatACatchUpWithdrewIsHeld`.
