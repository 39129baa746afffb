# A scan's PDF got no wall unless it came later, with its text

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when the scan was deleted, and its PDF had come in the same night, or had no text at first. So it did when the scan was overwritten, was deleted before the PDF came, or had a common name in a folder that was renamed.
- **Cause.** Heirs were sought only for a scan that was known and still there, and only among new files with text.
- **Fix.** The one rule in [files without text](../files-without-text.md).
- **Test.** `TestWhatIsMadeFromAScanGetsItsWallsWhenItGoesAndNoOthers`, `TestHeirsOfAScan` and `TestAScanThatComesWithItsOCRIsKnownByItsPages`.
- **Cost.** The fields `sought` and `folders` in the register. An unrelated file with a deleted scan's name is closed and listed, if it is in that folder or no third file has the name. A first import that has a scan opens each PDF once more.
