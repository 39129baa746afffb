# A change of case suspended the feeds' spelling

- **Found by** an independent check of the directory, which a model ran.
- **It showed** when `lee@` became `Lee@`. She lost the grants that feeds gave to the first.
- **Cause.** The old spelling was linked as an old name, which stays suspended.
- **Fix.** It is linked again as a spelling, in the way that those stored by 0.1.2 are.
- **Test.** `TestANameThatOnlyLostItsCaseIsASpelling`.
- **Cost.** None.
