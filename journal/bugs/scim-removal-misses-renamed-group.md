# scim-removal-misses-renamed-group

- **Found by** an independent check, which a model ran.
- **How it showed.** The directory removed a member of a renamed group, who read on through a feed's row under its present name.
- **Cause.** Only a person's removal reached a group's other names.
- **Fix.** So does the directory's.
- **Test.** `TestTheDirectorysRemovalReachesEveryNameOfAGroup`.
- **Cost.** A removal is applied once for each name.
