# greater-than-sign-is-taken-for-quotation

**Found by** a model.

**How it showed.** A line that began with ">=50,000" was served as "=50,000".

**Cause.** Every such sign at a line's start was a mark of quotation.

**Fix.** One that touches a figure stays, unless the message is flowed, or quotes words without a space too.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
