# A flipped bit ended another node

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Damage to one `membership.json` spread to all, and revoked a healthy node.
- **Cause:** The file had no checksum.
- **Fix:** From protocol 7 it has one. A node ignores a file that fails it, and asks the others.
- **Test:** `TestNoFlippedBitInAKeptMembershipIsBelieved`.

Signatures are not checked there: after a change of CA, honest copies have those of the old one.
