# A recovery as written dropped the embedding model

**Found by** a model, with a script on release 0.4.0.

**How it showed.** The manual's commands restored a cluster with a model into one without. All exited with 0, and search by meaning was gone.

**Cause.** The restore took the default embedding for a chosen change of model.

**Fix.** A restore into the built-in embedding is refused before it writes, and names the flags for `picket init`. `--allow-missing-vectors` gives the model up. Any other model was chosen at `init`, and needs no further flag.

**Test.** `TestARestoreGivesUpNoModelUnasked`, in `e2e`.
