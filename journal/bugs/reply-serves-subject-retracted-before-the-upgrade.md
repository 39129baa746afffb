# A reply served a subject that was retracted before the upgrade

- **Found by:** A tester, which was a model.
- **It showed:** Release 0.4.0 had retracted a message's first chunk, and the file was deleted. After the upgrade a reply served the subject.
- **Cause.** That release made no mark of a subject, and only the file was asked for one. But it did keep the marks of a retracted title.
- **Fix.** An import also fetches those, and takes them for the subject of a message whose file it lacks.
- **Test.** `TestAReplyDoesNotServeASubjectThatIsKnownOnlyAsATitle`.
- **Cost.** Of a message that was retracted whole, that release kept no title, so nothing can be known once its file has gone.
