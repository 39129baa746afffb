# A star in a phrase was dropped in silence

**Found** by an independent check of queries, run by a model. `"water damag*"` found nothing, and said nothing.

**Cause.** Nothing looked for signs within phrases.

**Fix.** `interpreted` names a star in or after a phrase.

**Test.** `TestWhatIsNoOperatorIsSearchedAsWords`.
