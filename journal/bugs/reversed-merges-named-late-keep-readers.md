# Merges in reverse keep the last host's readers if one is named late

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [merges in reverse](merges-imported-in-reverse-keep-last-hosts-readers.md).
- **It showed** when c named b, then b gained a's text, and only a third import named a. b was closed, but c still served the text.
- **Cause.** By its code, `hasTakenEarly` looks only at what b gains in the import that names a, which here is nothing.
- **Why it stays.** No fix has been tried since the script was written.
