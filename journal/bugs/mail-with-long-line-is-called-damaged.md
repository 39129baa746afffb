# mail-with-long-line-is-called-damaged

**Found by** a model.

**How it showed.** A long line of quoted-printable, a footer after base 64, or missing padding had a whole message refused.

**Cause.** The library's decoders keep to the letter of the standards.

**Fix.** Two lenient decoders replace them (`extract/emldecode.go`). Other signs in the middle of base 64 are still damage.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
