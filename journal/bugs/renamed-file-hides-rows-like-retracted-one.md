# A renamed file lost the rows that were like a retracted one

- **Found by:** An independent check of the fixes to feeds and fingerprints, which a model ran.
- **It showed:** After a rename or a renumbering, every row that shared a cell with a retracted row was held back.
- **Cause.** A load learned the missing parts of all marks. Today's lack only the parts that were served, and the new id served nothing yet.
- **Fix.** It learns only those of an earlier release's marks that are in doubt, whose documents it reads.
- **Test.** `TestRowsThatShareACellWithARetractedOneStayServedUnderANewID`.
- **Cost.** After `--reinstate-unknown`, the parts of an earlier release's marks are never learned.
