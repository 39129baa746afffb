# damaged-manifest-verifies

**Found by** the check of recovery, which a model ran.

**How it showed.** One flipped bit in a revision made catch-up skip later restrictions.

**Cause.** The manifest had no checksum.

**Fix.** It has one. For earlier backups, a survivor that ends before the backup gives exit 1. See [catching up late](../catching-up-late.md).

**Test.** `TestNoFlippedBitChangesAManifestUnnoticed`.

**Cost.** Backup format 4.
