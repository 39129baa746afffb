# withheld-title-served-in-url

**Found by** an independent check of retractions, which a model ran.

**How it showed.** A withheld title was served in the page's address, with `%20` for its spaces. So was a retracted heading in a breadcrumb, and the start of a retracted sentence in a snippet.

**Cause.** An escape folded to its digits. And a value was an excerpt only if all of it was in the retracted chunk.

**Fix.** Values are also searched percent-decoded. A piece of a value that is a line of the retracted chunk, or a statement in it, is remembered (`text/fingerprint/quotes.go`).
It withholds any value that has it, until a chunk serves it.

**Test.** `TestAWithheldTitleIsWithheldInAnAddress`, `TestAValueThatQuotesRetractedTextIsWithheldUntilThatIsServed`.

**Cost.** The whole value goes. A piece of under six words that is no line of the chunk withholds nothing, since it may be a name.
