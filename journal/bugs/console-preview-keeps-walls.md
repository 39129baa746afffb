# The console's preview of a move said that nobody would gain

**Found** by an independent check of the console, run by a model in a browser. The command said that three would.

**Cause.** The console set `keep_walls` on every change, and the command only on removals.

**Fix.** Both set it only on removals. The download has the command's columns too.

**Test.** `TestAnAuditKeyPreviewsAChangeInTheConsole`.
