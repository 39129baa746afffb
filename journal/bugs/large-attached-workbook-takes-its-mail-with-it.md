# large-attached-workbook-takes-its-mail-with-it

**Found by** a model.

**How it showed.** A workbook of over 100,000 rows was refused, and so was the message that it was attached to.

**Cause.** A chunk ended at 120 bytes however many there were, and attachments weren't counted.

**Fix.** Such a workbook gets chunks of 1,000 bytes. An attachment that still doesn't fit is left out, with a warning.

**Test.** `TestAWorkbookWithVeryManyRowsHasLongerChunks`.
