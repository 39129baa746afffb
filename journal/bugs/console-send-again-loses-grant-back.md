# "Grant back" gave nothing back after "Send again" had lost its reply too

**Found** by an independent check of the console, run by a model. The last fix to that button had caused it.

**Cause.** It asked only the latest revocation what it had removed, and the first had removed it.

**Fix.** It asks each unanswered try. Giving "Send again" the first one's request id would have been simpler, and wrong: after a new grant elsewhere it would get the old answer, and say "Revoked".

**Test.** `TestConsoleInDailyUse`, which now sends again, seen to fail, and the finder's script.
