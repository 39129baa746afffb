# quoted-figure-becomes-greater-than

**Found by** a model.

**How it showed.** The quoted line ">5,000 is what we offer" was served with its mark, as if the offer were higher. No release had this bug.

**Cause.** A mark before a figure counted as a quotation only if another line began with a mark before a letter.

**Fix.** It also counts after a line such as "Ben wrote:" at the same depth, and where an inner quotation has a mark before a letter. With neither, the sign stays as the reader sees it.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
