# Rows beside documents waited for the version store

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as a suspension that was still unwritten after 15 s. Reads were refused meanwhile, and the import wrote it once the store was back.
- **Cause.** Only [a load without documents](sync-removal-waits-for-version-store.md) wrote its restrictions while that store was silent.
- **Tried first.** Letting a load with documents postpone its checks of names too. The suspension still waited: such a load asks about its documents before it plans its rows.
- **Fix.** Before it asks anything else, such an import sees whether that store answers within 5 s. If not, it writes its walls, levels and suspensions,
  and then waits. It doesn't judge the files' age first, since a stale file may close those too. Moves and memberships wait, for the documents may be moving as well.
- **Test.** `TestAnImportWithDocumentsRestrictsWhileTheVersionStoreIsDown`.
- **Cost.** One more call for an import that has both rows and documents. In such an outage, restrictions are written before the documents' files are checked.
