# A file that is moved by mistake and copied back stays hidden

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a handbook was moved to legal's folder, copied back with its date, and deleted there a night later. Moved back in one step, it is served.
- **Cause.** It is the cost of [closing a restored file](moved-file-restored-at-old-place-has-old-readers.md), which looks the same. The later deletion lifts nothing.
- **Open.** No fix was tried in that follow-up. The script `file-moved-by-mistake-and-copied-back-is-hidden` shows it.
