# The manual's advice withdrew a whole handbook

- **Found by:** An independent check of purges, which a model ran.
- **It showed:** To take a purged note's text out of a spared handbook, the manual said to retract the note first. That withdrew all of the handbook.
- **Cause.** The advice was wrong. A retraction closes every document that its file has become, and a file that is merged whole becomes its host.
- **Fix.** The manual now says to retract the spared document's chunks.
- **Not built.** Taking only chunks from such a host. It would serve whatever of the file was reworded there, and a guess may only close.
  The retraction names the host, and `--reinstate` serves it again.
