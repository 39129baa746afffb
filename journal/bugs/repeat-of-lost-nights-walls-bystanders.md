# A repeat of lost nights walls bystanders

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** When a feed repeats its lost nights in order after a late catch-up, an id that has had several documents gives a walled one's restrictions to those before and after it. `picket review` lists them.

**Cause.** A regression from the guard against replays after a lost move. By reading: an earlier draft of the walled document is no version that `checkLostDepartures` knows, so the id takes the wall in doubt. That stays for the id's next document, and a move in the same request copies it.

**Not tried, beyond reading.** The draft really is the walled document's, so the line can't be let through. Undoing the guard would serve the walled text, which is worse. The copy would have to end with that document's stay, and no move from an earlier stay may take it. There was no time to check such a change.

**Script.** `faults/catch-up/repeat-of-lost-nights-walls-bystanders.py`.
