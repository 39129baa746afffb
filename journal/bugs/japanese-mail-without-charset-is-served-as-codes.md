# japanese-mail-without-charset-is-served-as-codes

**Found by** a model.

**How it showed.** A message in ISO-2022-JP that didn't say so was served as ASCII.

**Cause.** Only the label chose the character set.

**Fix.** Where the bytes contradict a vague label, they decide. That also covers UTF-8 and Windows' signs under the label of Latin-1. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
