# Rows beside documents wait for the version store

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as a suspension that was still unwritten after 15 s. Reads were refused meanwhile, and the import wrote it once the store was back.
- **Cause.** Only [a load without documents](sync-removal-waits-for-version-store.md) writes its restrictions while that store is silent.
- **Tried.** Letting a load with documents postpone its checks of names too. The suspension still waited: such a load asks about its documents before it plans its rows. A fix needs a pass for restrictions before that.
- **Open.** The script `rows-beside-documents-wait-for-version-store` shows it.
