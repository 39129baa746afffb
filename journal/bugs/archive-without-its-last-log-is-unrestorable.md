# An archive whose log ended before its newest snapshot couldn't be restored at all

**Found** by an independent check of the operator's tools, run by a model. It copied an archive folder by folder.

**Cause.** Finding the log's end failed, and a restore asks for that before it loads any snapshot.

**Fix.** A restore takes such a log to have a gap after the newest snapshot, and gives the usual advice. Taking the snapshot for the end would have hidden that entries are lost. A fence still refuses that archive, so the release needs `--no-fence`.

**Test.** `TestAnArchiveThatHasLostItsLogRestoresItsSnapshot`, seen to fail, and the finder's script.
