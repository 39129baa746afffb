# quoted-snippet-is-served-in-metadata

**Found by** an independent check of retractions, which a model ran.

**How it showed.** Seven retracted words were served in a value that set them apart with quotes, brackets, a dot or a semicolon.

**Cause.** Those signs parted no pieces.

**Fix.** Each kind is tried by itself, since the snippet may have the others.

**Test.** `TestAValueThatQuotesRetractedTextIsWithheldUntilThatIsServed`.

**Cost.** Fewer than six words among others are still served, as a stock phrase must be.
