# An unread workbook opened a feed's document

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when a feed put a workbook's text under the file's id. `import --folders` gave it to the folder's readers.
- **Cause.** Every file got a parent that grants, whether the import served it or not.
- **Fix.** A file that isn't served, a scan included, gets a walls-only parent. That ends no grant of a parent that a person or a feed has given.
- **Test.** `TestAFileThatIsNotServedNeitherGivesNorEndsAGrant`.
- **Cost.** A feed that supplies a scan's text must give its parent too. If it gives another folder, each import brings the walls of the file's folder, until a person places the document.
