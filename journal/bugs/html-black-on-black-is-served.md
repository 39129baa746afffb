# Black on black was served

- **Found by** the check of file readers, which a model ran.
- **It showed** where black was `windowtext`, `initial` or bare hex, and with a sheet in UTF-16.
- **Cause.** An unknown colour counted as shown, and sheets weren't decoded.
- **Fix.** Those are known, any other on a set ground is doubtful, and a sheet's byte-order mark is followed. See [the options](../what-a-reader-sees.md).
- **Test.** `TestHTMLLeavesOutTheSentenceThatMayBeCovered`.
- **Cost.** A page is read once more.
