# A file that is moved by mistake and copied back stays hidden

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a handbook was moved to legal's folder, copied back with its date, and deleted there a night later. Moved back in one step, it is served.
- **Cause.** It is the cost of [closing a restored file](moved-file-restored-at-old-place-has-old-readers.md), which looks the same. The later deletion lifts nothing.
- **Picket can't tell.** Until the deletion, the two scripts take the same steps. The deletion may be legal's purge of a secret, so lifting on it would let a guess grant.
- **Why likeness could not mend it.** So it closes, and `picket lift` opens it. The script `file-moved-by-mistake-and-copied-back-is-hidden` shows it.
