# A synonym missed initials with dots

**Found by** a model, with a script on release 0.4.0.

**How it showed.** With the rule "United Kingdom, UK", a search for United Kingdom did not find "U.K.".

**Cause.** Two initials give a term for each spelling. A synonym with two terms was taken for several words, and quoted, which leaves only one spelling.

**Fix.** Both spellings are added, and no phrase.

**Test.** `TestSynonymsMatchBelowWhatWasTyped`, in `text/keyword`.
