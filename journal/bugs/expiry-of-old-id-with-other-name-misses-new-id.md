# A date that comes with a corrected name misses the new id

- **Found by:** An independent check of the links between old and new ids, which a model ran.
- **It showed:** A feed renamed a medical report. Another loaded the old id with "examined in March" changed to "April", and a date in the
  past. The new id was served on.
- **Cause.** A text with other names or numbers is taken for another document.
- **Considered.** Allowing one changed name or number lets claim 18 expire claim 17, which
  `TestADateFollowsAnEditOfAnOldIDButNoOtherClaimOnItsForm` forbids: a feed that uses ids again would need an operator every night.
  The source doesn't tell, since a retention feed may be the first to bring a newcomer.
- **Meanwhile.** `picket expire` on the old id reaches both, and so does a load of the date before the correction.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
