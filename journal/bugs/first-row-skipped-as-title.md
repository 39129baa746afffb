# first-row-skipped-as-title

- **Found by** a test of imports on the running system, which a model ran.
- **How it showed.** `ana,suspended,true`, first in a file with no header, was skipped as a title.
- **Cause.** Only a well-typed name marked a line as a row.
- **Fix.** A relation's name in a later cell does too.
- **Test.** `TestRowsThatBringWallsMustNotBeMisspelt`.
- **Cost.** None.
