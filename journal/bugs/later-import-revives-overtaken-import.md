# later-import-revives-overtaken-import

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** A further import made an overtaken one current again, and its late copy granted.
- **Cause.** Imports' ids began with the last sync's digest, which recurs.
- **Fix.** They begin with the number of syncs.
- **Test.** `TestNoLaterImportRevivesOneThatWasOvertaken`.
- **Cost.** Notes have format 3.
