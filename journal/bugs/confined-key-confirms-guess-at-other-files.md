# A confined key confirms a guess at another's file

*Outdated: ended by [keys that are confined by prefix](../keys-by-prefix.md).*

Open for files.

**Found by** an independent check of keys, run by a model. `DescribeDocuments` gives a confined key the hashes of any document's sentences, which it can compare with those of guesses.

**Mended** for documents that aren't files, and whose ids aren't the key's own: no import needs their fingerprints. `TestAConfinedKeyGetsNoFingerprintOfAnotherFeedsDocument` shows it.
What 0.1.0 stored may be a file, and counts as one.

**Why not for files.** Take two clusters that differ only in one sentence of a walled file, and let the key import a file with that sentence as the first has it. Promise 9 needs the wall on
the new file in the first cluster, and its readers need none in the second. The key lists its file's rules, or a reader tries it, and knows which cluster it is in.
So keyed hashes, or matching in the gateway, would only make each guess cost an import. To withhold the hashes would serve a copy of a walled file by plain use, which is worse.
