# one-small-request-of-folder-moves-stops-all-revocations

**Found by** a model.

**How it showed.** One request of 35 KB moved 400 folders, each with 500 documents that had an end. The permission store applied nothing else for 18 to 32 s, and then refused it as `TOO_MANY_WALLS`.

**Cause.** Whether a write was rehearsed went by its bytes, which say nothing of a move's work. And the request went on freezing departures after it had passed its bound.

**Fix.** From protocol 9 a client's write of permissions has a budget in the applying thread: 20,000 reads and writes of records, and one for each of its bytes. It is counted as it is spent, alike on every replica. A write that exceeds it is stopped by a panic, since the machine computes on after an error, along paths that no test has taken. The gateway then sends it again as a bulk write that must be rehearsed, and its caller sees nothing of that. Departures stop at the first error. The slowest revocation took 0.2 s, and 0.4 s beside 39 folders, which is just within the bound.

A refusal past a fixed budget was rejected: one leaver or one folder can't be sent in smaller parts.

**Test.** `TestACommandStopsWhereItExceedsItsOwnBudget`, `TestAShortWriteIsRehearsedIfItAsks`, `TestMovesThatArePastTheBoundAreGivenUpThere` and `TestAShortWriteThatIsMuchWorkIsTakenAtASecondTry`.

**Cost.** Such a write wastes its budget and a revision. If another write changes something that its rehearsal has read, it is still evaluated in the applying thread, for up to about 3 s.
