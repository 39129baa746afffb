# retracted-sentence-returns-before-touching-street

**Found by** an independent check of retractions, which a model ran.

**How it showed.** The first sentence of "… Baker St.The file is open." returned when the second changed.

**Cause.** "St." or "Dr." ended nothing if it touched the next word.

**Fix.** It ends a sentence before a word such as "The", "Our" or "In".

**Test.** `TestAnAbbreviationEndsASentenceThatTouchesAnOpener`.

**Cost.** "Dr.He" is cut too. Before any other word, as in "Baker St.Police say", the end is still missed, since that looks like "St.Mary's".
