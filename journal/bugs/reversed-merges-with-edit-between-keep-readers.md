# Merges in reverse keep the last host's readers after an edit

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [merges in reverse](merges-imported-in-reverse-keep-last-hosts-readers.md).
- **It showed** when c named b, then b gained a sentence of its own, and then b took a's text and named a. Readers of c who couldn't read a kept its text.
- **Cause.** Not traced. `findBelated` follows only b's stored moves, and the edit probably ends the one to c.
- **Why it stays.** No fix has been tried since the script was written.
