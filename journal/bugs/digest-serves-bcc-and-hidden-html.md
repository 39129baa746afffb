# A digest served its messages' Bcc and hidden HTML

- **Found by:** A tester, which was a model.
- **It showed:** The parts of a `multipart/digest` were served as raw text. A message whose HTML part named its charset twice served the plain twin.
- **Cause.** A part without a type was always plain text, and the library returns a malformed type whole, without its parameters.
- **Fix.** A digest's part is a message by default. A malformed type is rewritten once, before anything reads it: without comments, and by the first of each parameter.
  Both keep the earlier wording, by which retracted text is known.
- **Test.** `TestAMessageIsReadAsMailProgramsShowIt` and `TestADigestKeepsTheWordingByWhichItsRetractedTextIsKnown`.
