# Stale notes spared a store its hearing

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** After a run from copies and a return to the first disks, a revoked document was served.
- **Cause:** Replicas that had all restarted vouched for each other's notes.
- **Fix:** Only peers that have run on spare a hearing. That replaces the rule about notes of protocol 5. A start from a copy of a sealed disk also drops the original's note, if that is on the same machine.
- **Test:** The trap "a run from copies follows a crash", and `TestARunFromACopyDropsTheNoteOfTheOriginal`.

A majority that crashes at once now waits for every gateway.
