# A synonym that is a code lost documents

**Found by** a model, with a script on release 0.4.0.

**How it showed.** With the rule "homeowners, HO-3", a claim with that form in its metadata was dropped from searches, which were `partial` for good.

**Cause.** The synonym's term lost the mark of an identifier. So shards didn't look for it in metadata, the gateway's score counted it, and the two scores differed.

**Fix.** The term keeps that mark.

**Test.** `TestASynonymThatIsACodeIsSoughtInMetadata`, in `text/keyword`.
