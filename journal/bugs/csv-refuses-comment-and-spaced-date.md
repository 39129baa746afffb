# A CSV that 0.3.0 loaded was refused

Found by an independent check of loads, run by a model.

**How it showed.** The first line `# object,relation,subject` and the date `31. 12. 9999` were refused, while `9999-12-31 -> 2020-01-01` counted as no end.

**Cause.** The fixes for near headers and for the year 9999 knew neither form, and read only a cell's first date.

**Fix.** A comment that gives the usual order passes. Spaces may follow a date's stops. A cell with a second date doesn't say that there is no end.

**Test.** `TestAHeaderThatIsNearlyRightIsNoTitle` and `TestOnlyTheYear9999SaysNothingOfAnEnd`.
