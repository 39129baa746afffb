# A cut of only a revoked row ends its pin

Open.

**Found by** an independent check of loads, run by a model. A file lacked one row, which a person had revoked. The next file had it, and granted it anew.

**Tried.** Remembering a lone pinned row that goes, as rows that go together are, and putting its pin back when it returns. The script passed. But no feed could then grant a revoked
row again: `TestARevocationIsPinnedUntilTheFeedAgrees`, `TestOnlyAWholeAndCurrentFileEndsAPin` and `TestAnImportedFileThatIsCutToItsHeaderEndsNoPin` failed, so it was taken out.

**Why no fix is possible.** A source that agrees to the revocation, and later rehires the user, sends the same three files, byte for byte. The manual promises that this grants.
Doubting a file's first row, as its last is doubted, would only pass the script: an export that moves a changed row to its end can lose a row from any place.
Telling the two apart needs the source to vouch for each file, as by a count of rows, which would be a new format.
