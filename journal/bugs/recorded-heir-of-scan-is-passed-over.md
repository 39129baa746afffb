# A scan's known heir was passed over

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when the scan had a copy, or its PDF was renamed and the name reused.
- **Cause.** Any other guess counted as the scan's move. Heirs were kept under their first ids.
- **Fix.** Heirs get the restrictions whatever else does, and every import follows them to their present ids.
- **Test.** `TestWhatIsMadeFromAScanGetsItsWallsWhenItGoesAndNoOthers`.
- **Cost.** A scan that is filed in another folder counts as gone for the heirs that it leaves, since that looks like a copy and a deletion.
