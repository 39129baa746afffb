# A scan that was converted within its claim lost its wall

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when 20 claims had `medical/report.tif`, and one became `text/medical/report.txt` in its claim.
- **Cause.** A name was counted over the whole import, and a common one made no heir in another folder.
- **Fix.** A common name tells beneath the innermost folder that makes the original's path rare, unless an unrelated file there ends alike. Counting beneath whatever folder holds both ends would tie together the claims of a small client.
- **Test.** `TestACommonNameTellsWithinItsOwnClaim`.
- **Cost.** A subfolder with a rare name counts as the claim, so a conversion out of it is still missed. If claims' own names are common, the folder above them counts. An [unrelated namesake](new-report-takes-wall-of-scan-in-its-claim.md) in the claim may be closed.
