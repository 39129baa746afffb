# An old gateway refuses a long page token

Open. No fix was built.

**Found by** an independent check of the fixes to search, run by a model. During an upgrade, a gateway of 0.3.0 refuses a new one's token past about 7,200 results.

**Cause.** Tokens now name each result's text, and outgrow 0.3.0's limit of 160 KiB. That fix stays, since without it pages repeat results after any patch.
