# lift-all-ends-live-wall-of-other-spelling

- **Found by** an independent check of sources and lifts, which a model ran.
- **How it showed.** `lift --all` ended the wall of a user who was still in a walled group under another spelling.
- **Cause.** A group's wall reaches a member's other names as a kept copy, which could be lifted like a leaver's.
- **Fix.** A lift passes over a kept wall while a name that reaches its principal is in a group that is walled off from the same object.
- **Test.** `TestLiftingPassesOverAWallThatAnotherNameIsStillBehind`.
- **Cost.** The copy stays listed meanwhile. A request that lifts a kept wall reads all old names once.
