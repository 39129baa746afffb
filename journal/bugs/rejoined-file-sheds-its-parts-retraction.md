# A part that was pasted back into the rest of its file shed its restrictions

**Found** by an independent check of upgrades and restores, run by a model. A file was split, one part was retracted or walled, and joining them again served it.

**Cause.** The whole was recorded as moved to the rest. Once the rest had exactly the whole's text, `isAwaited` took that for a rename that an import had left unfinished, and a rename gains no text.

**Fix.** A move that changed the text leaves a cut, and equal text is no sign that such a move is unfinished. The first idea was to change `isOwn`, but a renamed file never gets that far.

**Test.** `TestAPartThatIsPastedBackBringsItsWall`, which failed for all 18 seeds that restore the order, and the finder's script in both forms.
