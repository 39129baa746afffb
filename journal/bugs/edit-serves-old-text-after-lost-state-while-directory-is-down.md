# An edit served old text after a lost state, while the directory was down

A model found it.

**How it showed.** A name was taken out of a file, and the connector started with an empty `--state`. It read the new bytes, and the old text stayed served for as long as it waited for the directory.

**Cause.** A file without a record counted as current.

**Fix.** It is shut if any of its dates is later than five minutes before the last whole pass, which the lease records. A state of release 0.4.0 gives its own stamps instead. Shutting every such file would close a share for the whole of an upgrade. The first form held back new letters, since the shut files no longer showed their footer to be open. Such a witness now counts by the server's rules. An edit that also sets all dates back is still missed until the import.

**Test.** `AnEditClosesWithoutStateOrDirectory`, in `e2e/connect/moves_test.go`.
