# Dark grey text under a black highlighter was served

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** in a Word file whose text was #222222, as pasted mail often is. PDF and HTML had it too.
- **Cause.** A difference of 24 in 255 counted as legible on any ground.
- **Fix.** Text is doubtful if both it and its ground are below 80 in every channel. The older readings, whose digests are stored, stay as they were.
- **Test.** `TestDarkGreyOnBlackIsLeftOutInEveryFormat`.
- **Cost.** Black text on a very dark colour is left out too, with a warning. Blue or red text on black can be read, and is served.
