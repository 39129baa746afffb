# A repeated move brought retracted text

Found by an independent check of loads, run by a model.

**How it showed.** Text that was retracted from the newcomer at an old id was served by the document that had left it.

**Cause.** A move that had been applied took nothing more.

**Fix.** A line that gains such text from an id that it names takes the marks, as a question.

**Test.** `TestARepeatedMoveBringsNoTextThatWasRetractedFromTheNewcomer`.

Any match at all hid innocent records of one form. So what the document serves already doesn't count, nor does a text of under 30 letters.
