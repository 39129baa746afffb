# repeated-wall-keeps-catch-up-from-split

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as a section or moved file without the wall or level that the operator had repeated on its old place.
- **Cause.** What catch-up had written was taken for the survivor's news.
- **Fix.** News that a client has written here too counts alike (`noteRepeats`).
- **Test.** `TestACatchUpClosesTheSameTextInAnyOrder`.
- **Cost.** One more pass over the survivor's facts.
