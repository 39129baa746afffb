# An unchecked value made a right guess partial

**Found by** a check of what hidden text changes in an answer, run by a model.

**How it showed.** After a large retraction, a filter with the retracted name was `partial`, and one with another name was not.

**Cause.** Only the values of the documents that shards proposed were compared with their retracted text, and shards propose by those values.

**Fix.** A search that filters or sorts compares those of every such document that its user may see. It keeps each outcome, so a right guess doesn't wait twice either.

**Cost.** While fingerprints are owed, those searches read every such document, whatever their filter, and are `partial` if one takes over 2 s.
One limit of 2 s for all was tried first, and failed `TestMoreWithheldValuesThanAListHoldsLeaveAnAnswerWhole`.

**Test.** `TestAnUncheckedValueConfirmsNoGuess`.
