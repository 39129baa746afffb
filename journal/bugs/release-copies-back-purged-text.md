# A release copied in a held version whose document had been purged here

**Found** by an independent check of [the fix for held versions that waited](held-versions-wait-for-list-for-ever.md), run by a model. That fix had caused it.

**Cause.** If the old cluster had purged the document too, any purge here passed for the list's repeat of that one.

**Fix.** A client's purge counts whatever the old cluster did. My first form stopped there, and passed my test but not the finder's script: to purge again what a list has purged writes nothing. Such a purge needs the hold released first, so that release counts too.

**Test.** `TestAHeldVersionThatWaitedIsNotCopiedAfterAPurgeHere`, seen to fail, and the finder's script, which alone has the second case.
