# correction-after-list-or-hard-space-is-held-back

**Found by** an independent check of retractions, which a model ran.

**How it showed.** A corrected figure is held back if its retracted sentence has "A,B,C", "n=120, p=0.03", "Policy.PDF", "equip.," or an abbreviation before a no-break space. 0.1.2 served it.

**Cause.** These signs are taken for the ends of cells or sentences, so the unchanged part has a mark of its own.

**Fix.** None. Each exception would also fit a true row or end, such as cells of one letter, and let retracted text return.

**Test.** Only the script of this name, which still shows it.

**Cost.** Such a correction needs `--reinstate`.
