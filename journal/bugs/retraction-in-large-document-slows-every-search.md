# A retraction in a large document slowed every search

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** Each search that found a 5 MB dump took two seconds, for about a minute after one chunk was retracted.
- **Cause.** Each waited out its own timeout for one shared check of the metadata, though there was none.
- **Fix.** A result without metadata needs no check, and no read waits for a check that is overdue.
- **Test.** `TestNoReadWaitsForACheckThatIsOverdue`.
- **Cost.** Marking such a text is as slow as before. Meanwhile its metadata is withheld, and a filter on it is `partial`.
