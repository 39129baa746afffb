# Answers in review were missing from the history

An independent check of the operator's reports, run by a model, found it. A keep had no line, and a released retraction was called a withdrawal.

**Cause.** Nothing described the record of an answer, or a change of only a fact's sources.

**Fix.** The history has `answered`, `kept`, `released` and `declared stock`.

**Test.** `TestTheHistoryTellsWhatAnAnswerDid`.
