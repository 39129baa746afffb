# A repeated move missed text that the newcomer had lost earlier

Found by a model, while mending [a repeated move that shed the newcomer's wall](repeated-move-sheds-newcomers-wall.md).

**How it showed.** The walled newcomer at an old id lost a sentence. A night later a line that repeated its old `moved_at` gained it, and served it to the walled user.

**Cause.** Only the newcomer's stored version was compared.

**Fix.** A load records the sentences that a newcomer loses, as an import does for a file, and the comparison includes them.

**Test.** `TestARepeatedMoveThatGainsWhatTheNewcomerLostEarlierGetsItsRestrictions`.

**Cost.** The edit of a document that has replaced another at its id reads the stored text, and fails while no index node gives that.

**Still open.** Release 0.3.0, and a put that is no load, record no such loss.
