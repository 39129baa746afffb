# A date that comes with a corrected name misses the new id

- **Found by:** An independent check of the links between old and new ids, which a model ran.
- **It showed:** A feed renamed a medical report. Another loaded the old id with "examined in March" changed to "April", and a date in the
  past. The new id was served on.
- **Cause.** A text with other names or numbers is taken for another document.
- **Open.** Suppose that the old id had been given to the report of the next examination, in April, and that this was to expire. The
  requests would be the same, byte for byte, and the March report would have to stay. So no rule on the requests is right for both.
- **Considered.** Allowing one changed name or number lets claim 18 expire claim 17, which
  `TestADateFollowsAnEditOfAnOldIDButNoOtherClaimOnItsForm` forbids: a feed that uses ids again would need an operator every night.
  The source doesn't tell, since a retention feed may be the first to bring a newcomer.
- **Meanwhile.** `picket expire` on the old id reaches both, and so does a load of the date before the correction.
