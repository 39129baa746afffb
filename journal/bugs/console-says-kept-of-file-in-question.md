# The console said "Kept" of a file that stayed in question

- **Found by:** A tester, which was a model.
- **It showed:** After a keep, the page named a file as kept whose own question was still open, and whose release would open it.
- **Cause.** The message named every row of the answered question.
- **Fix.** It names as kept or released only those that the queue no longer lists, and says which are still in question.
- **Test.** `TestConsoleReviewSaysWhatAnAnswerCovers`.
