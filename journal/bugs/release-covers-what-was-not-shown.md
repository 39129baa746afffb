# A release covered what its reviewer never saw

Found by an independent check of the console, run by a model.

**How it showed.** One card's button released two walls, a file that joined a question was released unseen, and an answer to nothing said Released.

**Cause.** An answer had only a name.

**Fix.** A listing has a state, which an answer names, and an answer may be for one holder of one question.

**Test.** `TestAnAnswerCoversOnlyWhatWasListed` and `TestConsoleReview`.
