# A tilde undid a strike

- **Found by** an independent check of file readers and search, which a model ran.
- **It showed** as struck text that was served because it said "~5 days".
- **Cause.** A single tilde was paired with half of a double one, and the pairs were then guessed again from a stack.
- **Fix.** The parser marks each pair as it makes it. Double tildes are paired first, in a pass of their own. Pairing equal runs in one pass would let two single tildes swallow a double one between them.
- **Test.** `TestSingleTildesUndoNoStrike`.
- **Cost.** A file with a double tilde is parsed twice. Text between three tildes and fewer is left out with a warning.
