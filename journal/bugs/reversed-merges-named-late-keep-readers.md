# Merges in reverse kept the last host's readers if one was named late

- **Found by** a follow-up of known gaps, which a model ran. See [merges in reverse](merges-imported-in-reverse-keep-last-hosts-readers.md).
- **It showed** when c named b, then b gained a's text, and only a third import named a. b was closed, but c still served the text.
- **Cause.** Only what b gained in the import that named a counted as a's text, and that was nothing.
- **Fix.** When a move is first named and its new id gains none of the text, or has it all, all of the old id's text counts (`succession.LateMove`).
  Sentences that five other documents have are left out, unless there are no others.
- **Test.** `TestMergesInReverseCloseWhateverHappensInBetween`.
- **Cost.** Among few documents, a footer that c shares with a closes c to the readers that a lacks.
