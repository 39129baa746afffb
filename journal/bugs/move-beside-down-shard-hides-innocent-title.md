# A move beside a down shard hid an innocent title

- **Found by:** An independent check of the core, run by a model.
- **It showed:** A chunk was retracted and a feed moved its document while the shard was down. The title, which had no word of the chunk, was withheld in every later version.
- **Cause.** The new id's title waited for the inherited debt, and its content was stored without the held chunk. The later check took that blank for text that an earlier release had erased unseen.
- **Fix.** When a title's check must wait, the version records how many of its retracted chunks the title is known not to overlap (`markset.TitleApartSet`). Only blanks beyond those raise a doubt.
- **Not built.** Telling the two kinds of blank apart by revisions or by the marks' release: a restore, or a gateway of 0.3.0, could then have a title cleared that was never compared. A provisional `TitleCheck` would need a new rule in the store.
- **Test.** `TestAnOutageLeavesTheSameLabelsWithheld`.
- **Cost.** One more mark among such a version's values, which 0.3.0 ignores.
- **Left.** The finder also saw `picket review` ask about each such move, only with the outage. That was not looked into.
