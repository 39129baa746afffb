# A minus before a grade excluded nothing

**Found by** an independent check of the fixes to queries, run by a model. `-grade:A-` was searched as plain words, though `-grade:A+` and `NOT grade:A-` worked.

**Cause.** Text with a minus at each end was taken for a caption's, such as `-and-`.

**Fix.** It is not, if it names a key and a value.

**Test.** `TestOperatorsAreParsed`. `TestWhatIsNoOperatorIsSearchedAsWords` guards the other side.
