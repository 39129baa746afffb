# Photos of one name stopped every import

- **Found by** an independent check of files without text, which a model ran.
- **It showed** with 300 claims that each had `photos/IMG_0001.jpg` or `.jpeg`. The second night failed with "a history may have 1048576 bytes", as did each repeat.
- **Cause.** A file's and its folder's name made an heir, however many had both, so the register grew with the square of the claims. No entry could leave its page.
- **Fix.** A name, mark or page that 16 folders have makes no heir in another folder. Between two JPEGs, the name is counted without its number. An entry that outgrows its page is written again in a later one. Heirs beyond 32 KiB of ids get the restrictions at once.
- **Test.** `TestClaimsWithTheSameNamesAndFormsShareNoWalls` and `TestEntriesThatOutgrowTheirPageKeepTheirHeirs`.
- **Cost.** A conversion in another folder is not known by a common name. It must share enough of its original's path to be rare, or be in the renamed folder.
