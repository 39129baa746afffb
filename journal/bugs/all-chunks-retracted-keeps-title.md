# all-chunks-retracted-keeps-title

**Found by** the follow-up of leads, which a model ran.

**How it showed.** With every chunk retracted, a document's title and metadata stayed on disk, in `FetchDocuments` and in later backups.

**Cause.** Only a whole retraction erased them, or marked text in them.

**Fix.** Such a version's title and all its values of metadata are withheld and erased, and a load doesn't store them again. Counting it as wholly retracted was rejected: a corrected file would then stay out of service.

**Test.** `TestAVersionWithNoChunkLeftLosesItsTitleAndMetadata`.

**Cost.** The keys of metadata stay. Versions that were emptied before the upgrade keep their labels until their next load, or a whole retraction.
