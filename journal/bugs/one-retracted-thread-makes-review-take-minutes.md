# One retracted thread made the review take minutes

- **Found by:** A tester, which was a model.
- **It showed:** With 200 retracted messages and 50 waiting replies, `picket review` took over a minute and gigabytes.
- **Cause.** For each question and holder, the listing went through all of the holder's hops, and for each hop through all of an entry's paths.
- **Fix.** Paths are indexed by hop once, and one pass over a holder's paths serves all of its questions. The listing takes 2 s.
- **Test.** `TestListingIsLinearInTheGiversOfOneHolder`.
