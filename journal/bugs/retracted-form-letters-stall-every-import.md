# Retracted form letters stalled every import

- **Found by:** A tester, which was a model.
- **It showed:** With 2,000 retracted letters and 300 replies, an import took over six minutes, and withdrew nothing meanwhile.
- **Cause.** Each reply was linked to every retracted holder of the standard sentence, and all 600,000 links were recorded as suspicions first.
- **Fix.** One sentence links a file to 33 restricting holders at most, whether they keep it, lose it or are missing. A file whose search is cut short waits, so nothing opens.
  Holders that may only relay a retraction don't count, or else a long thread would wait. The import takes 3 s, and 14 s with 10,000 letters and 1,500 replies.
  To link just one holder and load the file was rejected: the others' expiries and walls would be lost. So was a budget for the whole import, which made a thread's fate depend on the night's size.
- **Test.** `TestAFileIsLinkedToFewOfManyRetractedFormLetters`.
- **Cost.** Somebody who releases such givers one by one is asked about the next 33 after the next import. Stock answers all at once.
