# "Grant back" dropped a grant's end

**Found** by an independent check of the console, run by a model in a browser. A contractor who was revoked and granted back had access for good, and Why? never showed an end.

**Cause.** A revocation by hand takes the end along, and no answer told the console of it.

**Fix.** A revocation's answer has `removed_until`, and a grant's path has `until`. The console grants back that end. If the revocation got no answer, it repeats that first. Offering no undo then was tried, and an older test rightly refused it.

**Test.** `TestTheConsoleShowsAnEndAndGrantsItBack`.
