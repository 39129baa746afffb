**Outdated:** mended by [departures](../departures.md).

# A large load's return beside a grant sheds a revocation

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A load of over 10,000 changes that puts a file back, and gives its folder a viewer who was revoked from the file, lets them read it. A small load keeps them out.

**Cause.** By reading: the first judgement ends the wall before the load has granted. The second begins from the folder that was just left, where there is now no wall.

**Not tried.** The wall should end only at the second judgement.

**Script.** `faults/sources/large-return-with-grant-sheds-revocation.py`.
