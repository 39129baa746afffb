# A form from an older template is closed

- **Found by** an independent check of the fix to old editions, which a model ran.
- **It showed** when a sentence of a template was reworded. A form that had been filled in earlier was hidden from its owner at its first import.
- **Cause.** Another person's form kept the sentence, so it seemed to have moved there. The new form passed for an old edition of the template.
- **Fix.** A new file is no old edition if the taker has half of what the giver still has, and the file has text that neither
  is known to have had (`areForms` in `tree/editions.go`).
- **Not chosen.** Counting only text that arrives as it leaves would miss a move that is made over two nights. Passing over every
  taker that is a copy would serve the uncut edition of a file whose full text was kept in a closed folder.
- **Test.** `TestAFormFromAnOlderTemplateIsNoOldEditionOfIt`, with the editions that stay closed.
- **Cost.** If the closed file is an edited copy of the open one, an old edition with an added sentence that no import has seen passes for a form, and is served.
- **Left.** A blank copy of the old template is still closed. So is a form, if more than half of the template is new.
