# A folder that was caught on its way to another share lost its wall

A model found it.

**How it showed.** A walled folder was dragged to another share, and a pass there saw only its standard form, or one empty file. The files that followed got the wall. The folder never did, so all that was filed there later was served.

**Cause.** Only a new folder can be another's successor, and it ceased to be new with its first file.

**Fix.** A share's folder also counts as new for a namesake that has gone or is out of sight, if it has had only files at paths that the namesake had too.

**Test.** `AFolderThatIsSeenHalfCopiedKeepsItsWall`, in `e2e/connect/moves_test.go`.
