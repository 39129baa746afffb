# A pale "not" took only part of its sentence

**Found** by an independent check of clients and connectors, run by a model. What followed "Mr." was served, and said the opposite.

**Cause.** Any stop before a capital ended a sentence.

**Fix.** A stop after an initial or a title ends none here. A sentence that truly ends so goes with the next.

**Test.** `TestAnUnsureWordTakesItsSentencePastAbbreviations`.
