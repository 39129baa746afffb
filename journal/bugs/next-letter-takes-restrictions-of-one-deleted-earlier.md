# The next letter of a series takes the wall or retraction of one that was deleted some imports earlier

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of the last changes for drafts and letters, which a model ran.
- **It showed** when the fifth of twelve offers was retracted and deleted. Three imports later the thirteenth, with its own number and sums, was held back until `--reinstate`.
  Walls and dated names behave alike. Retracting the fifth only afterwards hides the thirteenth too, and a purge of it is refused, naming the thirteenth. 0.1.2 serves it.
- **Cause.** `mayReturnAs` takes the first alike newcomer for the vanished file, and `takesPlace` wins before `areFarApart` is asked. Numbers under 100 are no references.
  The bug file draft-redated-after-a-gap-sheds-wall names this as the cost of its fix.
- **Why likeness could not mend it.** Limit `mayReturnAs` to a few days, and skip it if the peers and the new file each have their name's number in their text.
