# The console misled confined and audit keys

**Found by** a model, by using the console of release 0.4.0.

**How it showed.** With a key that is held to a folder, it said that the user may see nothing that matches. A page that the key may not use showed Search. An audit key's preview assumed `lift` without saying so, and a grant from another tab dropped a revoked row's end in silence.

**Cause.** The page never read the key's confinement, and knew of ends only from its own tab's log.

**Fix.** It names the confinement on every page, refuses a page that the key lacks, and says what a preview assumes. A grant's confirmation says that an end may be lost, and its outcome says when the row has none.

**Test.** `TestTheConsoleSaysWhatItsKeyCannotDo` and `TestAnAuditKeyPreviewsAChangeInTheConsole`, in a browser. The words about an end have no test.
