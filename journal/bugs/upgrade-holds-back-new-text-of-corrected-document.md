# An upgrade holds back the new text of a corrected document

Open.

- **Found by** work on [earlier releases' marks](../doubt-about-earlier-marks.md), which a model did.
- **It showed** when a clause was retracted and corrected under 0.1.2, and the document gained an unrelated sentence after the upgrade.
  A plain put was refused, and an import held the sentence back.
- **Cause.** An earlier release's mark is in doubt until a load brings its text, which the source no longer has.
- **Why it stays.** The mark can't tell an innocent sentence from a part of the retracted text. Three other rules were tried and replaced, since each let retracted text through.
  `--end-doubt` ends it for the document.
