# An id that `moved_from` skipped passed on no expiry, and closed no host

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** A feed moved a to b, and later named only a for c. c served text that had expired at b, or to people who couldn't read b.
- **Cause.** The skipped id was only a giver of text, and its move was never compared.
- **Fix.** A giver of text to which a named old id has moved passes on its expiry. A host's readers are compared with the skipped id's.
- **Test.** `TestASkippedIDPassesOnItsExpiryAndClosesAHost`.
- **Cost.** A part of a split that is loaded without its earlier sibling gets that one's expiry too. The import warns of it.
