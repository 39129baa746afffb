# `init` gave a model 64 dimensions in silence

- **Found by** an independent check of the release before, which a model ran.
- **It showed** as vectors of a model of 1,024 cut to 64 by a mock that shortens on request.
- **Cause.** The built-in embedding's default applied to models too.
- **Fix.** `init` and `up` say so, before anything is loaded. Requiring `--dimensions` would break commands that work today with a model of 64.
- **Test.** `TestInitSaysWhenAModelGetsTheDefaultDimensions`.
- **Cost.** None.
