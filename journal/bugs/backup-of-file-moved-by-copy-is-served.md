# The backup of a file that was moved by a copy is served

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a file went to a closed folder by a copy and a deletion, and a years-older backup with a typo was restored.
- **Cause.** `replacesArchived` took it for the next edition, whatever its date.
- **Fix.** The next edition must date from after its root's first import (`History.Since`), and from the 30 days before the copy. No record has the time of a document's last put.
- **Test.** `TestAMovedFileAtItsOldPlaceIsClosedUnlessItIsALaterEdition`.
- **Cost.** A new edition that was last saved earlier than that is closed.
- **Left.** A backup from within that time, with a sentence that no import saw, passes for [the next edition](new-edition-after-archiving-is-hidden.md).
