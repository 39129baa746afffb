# csv-ditto-marks-swallow-a-wall

- **Found by** the check of file readers, which a model ran.
- **How it showed.** Two ditto marks in an ignored column swallowed the wall between them.
- **Cause.** Nothing looked into an ignored cell.
- **Fix.** A cell of several lines that has a name, and a relation as a field, is refused.
- **Test.** `TestStrayQuotesSwallowNoRows`.
- **Cost.** A note that really quotes a row on a line of its own is refused too.
