# Words in an ignored Parquet column ended nothing

Found by the model that mended the same mistake for CSV.

**How it showed.** A document whose ignored `valid_until` was "end of last year", or whose `expired` was true, was loaded for good.

**Cause.** An ignored column of a Parquet file was searched only for dates.

**Fix.** Its texts and booleans are judged as a CSV's notes are: any may end the row, unless the operator says `=no-end`.

**Test.** `TestAnIgnoredColumnMayNotEndADocumentInWords`.
