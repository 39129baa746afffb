# Rows beside documents wait for the version store

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as a suspension that was still unwritten after 15 s. Reads were refused meanwhile, and the import wrote it once the store was back.
- **Cause.** Only [a load without documents](sync-removal-waits-for-version-store.md) writes its restrictions while that store is silent.
- **Open.** No fix was tried in that follow-up. The script `rows-beside-documents-wait-for-version-store` shows it.
