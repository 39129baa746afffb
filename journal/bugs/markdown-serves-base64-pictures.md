# Markdown served a picture's bytes as text

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as 406 chunks from two sentences and a pasted picture.
- **Cause.** Markdown keeps its own wording, links included.
- **Fix.** The data of an inline picture counts as hidden.
- **Test.** `TestAPicturesBytesAreNoText`.
- **Cost.** Such files get one new version.
