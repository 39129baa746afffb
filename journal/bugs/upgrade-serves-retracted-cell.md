# A cell that 0.1.2 retracted was served after the upgrade

A model that wrote none of the code found it, in testing the fixes to fingerprints. A row, a labelled paragraph or a short sentence came back once its neighbour changed.

Release 0.1.2 marked no parts, and erased the text. Now a document's first marks include one that says that they have their parts. Without it, a load
learns all marks of the chunks that match whole. Until a load has brought every held chunk, new chunks with cells, labelled lines or short
sentences are held back and listed. Test: `TestWhatOldMarksMightMissIsHeldBackUntilTheyAreLearned`.

Holding back all new text was not built: no such document could be corrected without an operator. The cost is a new kind of mark, and that
innocent new rows of those documents wait for `--reinstate`, unless the unchanged source is imported first.

That missed a plain sentence, a plain put, and text that came after a version which held nothing back. [A doubt for each mark](../doubt-about-earlier-marks.md) has replaced it.
