# A missed rename undid a later split

Found by an independent check of feeds, run by a model. 0.3.0 has it too.

**How it showed.** A feed renamed a to b, and split c off b the next night. When the first night was loaded last, b served the whole again, without c's wall or retraction.

**Cause and fix.** Those of [the missed newcomer](missed-newcomer-cuts-later-merge.md). The rest of an earlier split is outdated in the same way.

Counting the line as one whose id is another's by now would have dropped its expiry, which `TestTheExpiryOfALineFromBeforeASplitStillCounts` guards.

**Test.** `TestANightThatIsLoadedLateLeavesNoClosedTextServed`, seen to fail.
