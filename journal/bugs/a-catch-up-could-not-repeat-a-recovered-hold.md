# A catch-up could not repeat the hold of an id without a version

`picket chaos --seed 62 --duration 100s --queries 150` found it. Release 0.3.1 has the same code.

**How it showed.** The version store went back, and `release` held a copy under `picket-recovered`. Every later catch-up from
that cluster that listed ended with `no such document`, so the release waited until somebody deleted the hold's line.
It takes a held document that gets a new version in the lost writes, which few runs have.

**Cause.** A list placed each hold with the clients' call, which refuses an id that has no version. `picket-recovered` never has one,
and a moved file's new place has none until its put. Reading on showed two more faults, since copies were known by their numbers.
One whose number the new cluster had used was passed over in silence. One that the backup had under its own document was listed
a second time, so that the end of either hold would drop it.

**Fix.** A list writes the record of a hold whose id has no version. A recovered copy is known by its own id, and gets the next
free number. If the backup names its document, that is held instead. Letting the clients' call take any id was rejected:
a mistyped id would look like a hold.

**Test.** `restrictions_recovered_test.go`, and `TestACatchUpAcrossALossKeepsTheRecoveredVersions`.

**A copy after a purge.** At first a recovered copy whose document neither cluster can name was copied even if that document had been purged in the new one,
which made a receipt untrue after it was given. A held put's copy has a random id, so nothing tells whose it is. Every purge now counts as covering
`picket-recovered` in `keys.PurgedHereKey`, and the store refuses a copy that a purge has overtaken. A warning on every receipt was rejected, since it erases nothing.

**Cost.** After any purge of its own, a restored cluster takes no such copy. The catch-up names each and exits with 1, and the text stays on the old disks.
A copy that came before a purge stays on hold, and the receipt names `picket-recovered`.
