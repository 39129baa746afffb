# A lapsed id's new status expired its renewal

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** when a feed changed a metadata value of an old id, and not its date.
- **Cause.** Any new version of the old id counted as news of its date.
- **Fix.** A source's own date on the new id yields only if the old id's comes forward.
- **Test.** `TestOnlyAnEarlierDateOnALapsedIDOverridesItsSourcesWordOnTheRenewal`.
- **Cost.** None.
