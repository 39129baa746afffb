# A restore sent purged text to an embedding endpoint

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** in the endpoint's record of calls.
- **Cause.** The snapshot was embedded before the later entries were read.
- **Fix.** They are read ahead, and only text that will be served is sent.
- **Test.** `TestARestoreSendsAnEndpointNoTextThatItsArchiveRetracts`.
