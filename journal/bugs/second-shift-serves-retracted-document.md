# A second shift of ids served a retracted document

- **Found by:** An independent check of the fixes to feeds' shifts, which a model ran.
- **It showed:** A feed numbered its notices from the newest. The first shift held a retracted one back, and the second served it.
- **Cause.** The first shift wrote both ids together, so the old id seemed to have nothing that the link hadn't passed on. But the link was from its earlier version.
- **Fix.** A repeated move is made again if the new id gets just the old one's words, by their digest, or loses its own text.
  Taking the retractions at every edit was tried first. It retracted the neighbour for a new footer.
- **Test.** `TestEachRestrictionFollowsItsOwnTextThroughLaterShifts`.
- **Cost.** Retracted text can't be compared, so a document that is rewritten while it still names a retracted id is retracted too.
