# late-clearance-undoes-lowering-of-old-name

- **Found by** an independent check, which a model ran.
- **How it showed.** An abandoned clearance for a user's new name undid a later lowering under the old one.
- **Cause.** A forwarded clearance closed its key only if it changed something. So did taking an old id out of its folder.
- **Fix.** A person's level or parent closes that key under every name that it reaches.
- **Test.** `TestALateWriteYieldsToAClosingUnderAFormerName`.
- **Cost.** None.
