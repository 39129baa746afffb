# retracted-text-of-a-feeds-file-returns-after-upgrade

**Found by** a model.

**How it showed.** A chunk of a slide that a feed's line names was retracted under 0.4.0. After the upgrade the same import served it again, in its new wording. No release had this bug.

**Cause.** A line took its file's chunks, but not the earlier reading, in which a load also looks for retracted text. A message dropped that of a converted attachment in the same way.

**Fix.** Both carry it along.

**Test.** `TestTheEarlierWordingComesAlongHoweverAFileIsReached`.
