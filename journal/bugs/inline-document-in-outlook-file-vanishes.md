# inline-document-in-outlook-file-vanishes

**Found by** a model.

**How it showed.** An attachment of an Outlook file that was marked as shown in the body was left out in silence.

**Cause.** Each such attachment was taken for a picture.

**Fix.** Only a picture is, by its type, name or bytes.

**Test.** `TestOnlyPicturesWithinAnOutlookFilesBodyAreLeftOut`.
