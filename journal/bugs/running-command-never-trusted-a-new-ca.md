# A running command never trusted a new CA

**Found by** a model, with a script on release 0.4.0.

**How it showed.** `picket mcp --dir` failed for good at its first reconnection after the CA was replaced.

**Cause.** The Go client read its CA file once.

**Fix.** It reads the file for each new connection.

**Test.** `TestANewCALocksOutNeitherAnOperatorWhoWasCutOffNorARunningClient`.
