# attachment-labelled-us-ascii-is-destroyed

**Found by** a model.

**How it showed.** A workbook or a UTF-16 text that was mailed as `text/plain; charset=us-ascii` was left out as damaged, and a page with its own character set was garbled. No release had this bug.

**Cause.** Whatever had that label was converted from windows-1252, also files that are then read by their names.

**Fix.** Under a label that programs give to anything, an attached file keeps its bytes if it is binary, has a byte-order mark, or is a page that declares its character set.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
