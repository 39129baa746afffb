# An unrelated namesake was born expired

- **Found by** the check of imports, which a model ran.
- **It showed** when a new `letter.md` took a deleted one's expiry, and the import said nothing.
- **Cause.** A name alone made a move, and moves were never reported.
- **Fix.** A name that another file has too needs some likeness. A unique one still links, since the file may have been rewritten, and the import names it. See [the options](../links-between-files.md).
- **Test.** `TestANamesakeIsNamedOrElseUnrelated`.
- **Cost.** The script's letter stays expired until `picket expire`, as its name is unique.
