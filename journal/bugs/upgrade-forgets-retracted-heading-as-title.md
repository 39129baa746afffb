# upgrade-forgets-retracted-heading-as-title

**Found by** an independent check of upgrades, which a model ran.

**How it showed.** A heading that 0.1.2 retracted stays the title after its served twin goes, though a load brought the unchanged page after the upgrade. 0.1.2 does the same.

**Cause.** By reading: `recallTitles` skips a title that 0.1.2 checked, and `screenTitle` remembers only one that it withholds.

**Tried.** `recallTitles` judged the stored title again whenever its version had retracted chunks. The script still showed the bug, probably because the heading is erased by then.

**Fix.** None. A load that makes no version would have to write the title's marks to the record.

**Test.** Only the script of this name, which still shows it.

**Cost.** Such a title is served until the source changes it.
