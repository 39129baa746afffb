# A rename between two releases served text whose purge was lost

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** `release` ran with an index node down. The file was renamed and imported before the second one.
- **Cause.** Gateways refused only puts to the id whose content was missing.
- **Fix.** The first `release` retracts the file from its trace. For a purge without one, gateways also refuse a put whose `moved_from` or `text_from` lacks content.
- **Test.** `TestALostRetractionIsRepeatedWhileTheIndexIsDown`, and `TestALostPurgeIsFoundOnceTheIndexIsBack` without a trace.
- **Cost.** Until the second `release`, an import also fails on a file that the lost writes had renamed, or that has text of one deleted earlier.
