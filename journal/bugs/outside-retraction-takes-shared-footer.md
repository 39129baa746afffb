# A moved clause cost another file its footer

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** as a lead, which a test confirmed: a clause left a retracted file for one outside the import, and the footer that both had was retracted there too.
- **Cause.** All that the two files shared was retracted.
- **Fix.** Only the sentences that went over the link are, unless the one file is made from the other.
- **Test.** `TestARetractionOutsideTheImportSparesASharedFooter`.
- **Cost.** None.
