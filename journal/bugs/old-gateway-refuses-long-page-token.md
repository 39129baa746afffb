# An old gateway refuses a long page token

**Found by** an independent check of the fixes to search, run by a model. During an upgrade, a gateway of 0.3.0 refuses a new one's token past about 7,200 results.

**Cause.** Tokens now name each result's text, and outgrow 0.3.0's limit of 160 KiB. That fix stays, since without it pages repeat results after any patch.

**Fix.** Until the upgrade is final, a token leaves out the texts that don't fit, and knows those results by their content alone, as 0.3.0 does.

**Cost.** Until then, a patch can repeat some results of a search that has had over 7,200. Any page that a gateway of 0.3.0 serves has the same effect.

**Not built.** Naming each document's text once would have mended the script, which has nine documents, and not a search with 10,000.

**Test.** `TestAPageTokenFitsEveryGatewayOfTheCluster`.
