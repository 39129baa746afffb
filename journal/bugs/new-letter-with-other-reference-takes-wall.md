# A new letter with another reference takes a deleted one's wall

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when the walled `offer-4718.md` was deleted on the night that `offer-4720.md` came.
- **Cause.** A near number is no evidence of another letter (`areFarApart`), and neither is a bare number in the text (`namesIn`).
- **Why likeness could not mend it.** The new reference in the text could count. But an offer that is reissued under the next number with other sums
  looks just the same, and would shed its wall. So it stays closed until `picket revoke` lifts the wall.
