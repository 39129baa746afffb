# An old gateway refuses a long page token

Open. A fix was built and undone.

**Found by** an independent check of the fixes to search, run by a model. During an upgrade, a gateway of 0.3.0 refuses a new one's token past about 7,200 results.

**Cause.** Tokens now name each result's text, and outgrow 0.3.0's limit of 160 KiB. That fix stays, since without it pages repeat results after any patch.

**Tried.** Until the upgrade was final, a token left out the texts that didn't fit. An independent check of the fixes, run by a model, showed that a patch then made deep pages repeat results and miss others, silently, and with every gateway new. That is worse than a refusal.

**Not built.** Naming each document's text once would mend the script, which has nine documents, and not a search with 10,000.

**Test.** `TestAPageTokenKnowsEveryTextDuringAnUpgrade` guards against the undone fix.
