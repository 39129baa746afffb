# A contractor who joined the staff was shut out, unlisted

A model found it, in a check of release 0.4.0.

**How it showed.** His membership had ended. The directory added him to the same group, and he saw nothing, with nothing to lift.

**Cause.** A grant under a passed end counted as granted.

**Fix.** A source that begins to grant a row after its end has passed is listed as asking to lift it. Listing every grant under another's end was rejected: that is how a person limits a directory's grant, and `lift --all` would undo it. The first fix listed a feed's own ended rows too, since a load sends an end apart from its grant. A test of exports caught that.

**Test.** `TestAGrantThatBeginsUnderAPassedEndIsListed`, `TestAnImportThatBringsBackARowUnderItsOwnPassedEndListsThat`.
