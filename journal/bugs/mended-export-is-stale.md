# mended-export-is-stale

- **Found by** an independent check, which a model ran.
- **How it showed.** A garbled row removed a user, and the mended export was stale every night. So was a later one that had just the bad night's good rows.
- **Cause.** The good rows of a bad file were noted as a file of their own, which replaced the last.
- **Fix.** A file that is the last sync's but for garbled rows replaces nothing. Any other with bad rows is remembered under a digest that no sound file has.
- **Not chosen.** Counting bad rows against removals. A newcomer's bad row beside a true leaver would let yesterday's file bring the leaver back. So the row must still show both names; if it has lost one, the mended file needs `--as-of`.
- **Test.** `TestAMendedFileIsStaleOnlyIfSomeoneMayHaveLeft`.
- **Cost.** None.
