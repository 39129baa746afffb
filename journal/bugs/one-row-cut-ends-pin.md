# one-row-cut-ends-pin

- **Found by** the journal's own list of limits; a model wrote and ran the script.
- **How it showed.** An export that lost only its last row ended the pin on that row.
- **Cause.** Doubt began at two rows.
- **Fix.** One lost row counts where the source would give up a claim by it: a pin, a parent or a shared restriction.
- **Test.** `TestNoCutOfAnyFileEndsAPin`.
- **Cost.** An honest file that drops such a last row is in doubt for 30 days, or until `--complete`.
