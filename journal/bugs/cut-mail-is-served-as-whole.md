# cut-mail-is-served-as-whole

**Found by** a model.

**How it showed.** A message that was cut within a group of base 64 was served without its end, with no warning. No release had this bug.

**Cause.** The lenient decoder took the cut for missing padding.

**Fix.** An incomplete group needs padding, a line end or a boundary after it. A cut between two groups still can't be told from a message without a last line end.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
