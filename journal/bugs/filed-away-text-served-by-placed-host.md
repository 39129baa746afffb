# filed-away-text-served-by-placed-host

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** A file that a person had filed away was renamed over a public one that a feed had placed, and was served.
- **Cause.** Only hosts that `--folders` had placed were checked.
- **Fix.** Readers are compared whoever placed the host.
- **Test.** `TestNoLinkShowsTextToAnotherFoldersReaders`.
- **Cost.** Such a host is hidden until the old id's feed names it, or a person lifts it.
