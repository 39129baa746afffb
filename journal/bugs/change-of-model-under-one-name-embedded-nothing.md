# A change of model under one name embedded nothing

A model found it, in a check of release 0.4.0.

**How it showed.** An endpoint served new weights under its old name. The manual's restore passed, and the new cluster refused puts as the old one had.

**Cause.** A restore compared only the models' names.

**Fix.** A restore that keeps its vectors asks the endpoint at its end, and fails if another model answers. `--embed-again` replaces them. Asking first was rejected: the question records the model in the new cluster, and no recovery should wait for an endpoint.

**Test.** `TestARestoreNoticesAnotherModelOfOneNameAndEmbedsAgainIfAsked`.
