# clause-cut-beside-held-back-edit-is-served

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** One retracted clause was cut while another got a new sentence. The first was then served from another file.

**Cause.** Any new sentence in a held-back chunk passed for its rewording.

**Fix.** It doesn't if its chunk has a retracted sentence unchanged. Keeping every cut was tried, and closed unrelated files that had a relabelled row.

**Test.** `TestASentenceThatIsAddedToARetractedParagraphIsNoRewordingOfAnother`.

**Cost.** The import reads the giver's file again in this case. If it can't, the sentence counts as cut.
