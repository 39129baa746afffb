# A black box in Word spared a short paragraph

- **Found by** an independent check of the fixes to the clients and readers, which a model ran.
- **It showed** as a name served from under a box, in large type, in a second column, or indented by the default style.
- **Cause.** Giving all shapes one rule also gave boxes the logos' exemption: a paragraph too short to reach the shape. Its width was guessed from its bytes alone.
- **Fix.** A blank shape spares nothing, as before. A picture spares nothing in large type, in columns, or where the default style moves text.
- **Test.** `TestWordLeavesOutWhatAnyPictureInFrontMayCover`.
- **Cost.** More text beside a floating logo is left out, with a warning.
