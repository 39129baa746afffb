**Outdated:** mended by [departures](../departures.md).

# A move sheds a revocation if its load lets that user into the old folder by a group

This is still open.

**Found by** the model that mended [the case of a new viewer](move-beside-grant-at-old-place-sheds-revocation.md), which tried the same with a membership.

**Cause.** A small load writes memberships before moves, and the old place is judged by the memberships as they are then. A large load moves first, and walls him off.

**Tried.** The fix for a new viewer dates a folder's rows, and leaves this as it was. Memberships have no such dates, and nothing else was tried.
