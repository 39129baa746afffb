Outdated by [the archive acts on nothing that is missing](../archive-and-absence.md).

# An auditor's copy spoils the archive

**Open.** Found by an independent check of the operator's tools, run by a model.

**How it shows.** Two copies that are made by the manual's steps for keeping an old trail both ship to the old cluster's archive. `archive verify` and a plain `restore` of it then fail.

**Cause.** The copies' gateways still have the archive's record. The second finds its stores behind the archive, and starts the log anew, with no text for a snapshot.

**Not tried.** Nothing tells such a copy from a cluster that has gone back, which must start anew.

**Script.** `faults/catch-up/auditors-copy-spoils-the-archive.py`.
