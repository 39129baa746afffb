# An earlier expiry with the same source_version was dropped

Found by a model that tested the fixes to unchanged loads as a user would, with a script of this name.

A second feed's earlier date made the document differ, so it was skipped as outdated before its date was noted. The first feed
then postponed past it.

Every load that makes no version now notes its date, unless its `source_version` is lower than the stored one.
Test: `TestNoSourcePostponesAnExpiryPastAnothersDate`, which now sets `source_version` and checks `expiry_kept`. That also showed that a load
of only expiries didn't report a postponement that it had left out.

A feed that repeats its date now undoes a person's postponement with a `source_version`, as it always did without one.
