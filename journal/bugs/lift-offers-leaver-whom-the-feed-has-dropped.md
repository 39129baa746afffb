# picket lift offered a leaver whom the feed had dropped

**Found by** a model, with a script on release 0.4.0.

**How it showed.** While syncs were in doubt, they went on listing a revoked row that their files lacked, and `lift --all` granted it.

**Cause.** A load in doubt changed nothing in a pin, not even what is listed.

**Fix.** [One way for a source to agree](../one-way-to-agree.md).

**Test.** `TestADroppedRowIsNeitherOfferedNorTheFeeds`, in `store/permissions`.
