# retracted-sentence-returns-before-no-break-space

**Found by** an independent check of retractions, which a model ran.

**How it showed.** A retracted sentence was served again when the next was edited, if a no-break space, a German closing quote or a Hindi full stop stood between them.

**Cause.** The end of a sentence was a short list of characters, so the two had one mark.

**Fix.** Text is also marked and searched in a reading with plain bounds (`text/fingerprint/bounds.go`), made from Unicode's classes of stops, closers and spaces, and from tags.
The old reading stays, so stored marks keep their effect. The importer takes its cores from the new reading, so it follows such a sentence between files too.

**Test.** `TestASentenceIsKnownHoweverItEnds`, and for the other side `TestSignsWithinProseEndNothing`.

**Cost.** Text with such bounds is searched twice. 7,676 real paragraphs were each retracted: they held back 1,217 others of their documents, where they had held back 1,208.
A first version ended sentences at `[...***...]`, and held back 1,232.
