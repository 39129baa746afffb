# A late catch-up renewed a lifted wall

Found by a model that tested late catch-ups, with the script of this name.

A wall that a person took off a section came back. The cause, the fix and what remains open are those of
[late-catch-up-spreads-wall-made-here](late-catch-up-spreads-wall-made-here.md).

Test: `TestALateCatchUpSparesHeldTextAndInnocentSections`. No cost.
