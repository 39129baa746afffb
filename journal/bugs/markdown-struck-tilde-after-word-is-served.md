# Struck text that starts with a tilde was served after a word

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** with `word~~~5 days~~`.
- **Cause.** Three tildes after a letter were taken for a subscript or a range.
- **Fix.** They are not if two close them.
- **Test.** `TestStruckTextThatStartsWithATildeMayFollowAWord`.
- **Cost.** Viewers differ about it, so it is left out with a warning.
