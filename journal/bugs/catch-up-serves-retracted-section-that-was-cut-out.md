# A section that was retracted here was served from where the old cluster had put it

- **Found by:** An independent check of catch-up, which a model ran.
- **It showed:** The import after a catch-up served the section from its new file. Walls and expiries didn't follow it either.
- **Cause.** This cluster's restrictions followed only the old cluster's moves of whole files. Once its records were merged, no import saw the text leave. Nor was a feed's old id linked to its new one if each cluster had only one of them.
- **Fix.** The old cluster's takers get what was closed here (`catchup_their_takers.go`), and an expected id counts as a link.
- **Test.** `TestWhatIsClosedHereReachesTheOldClustersTakers` and `TestAnOldIDThatOnlyTheOtherClusterHadPassesOnItsRestrictions`.
- **Cost.** A copy that only the old cluster had loses the retracted text too, as it would without a catch-up. A taker gets all the present walls of a giver whose walls, level or folder were changed here, and is listed.
