# A folder's retraction erased what had left since its listing

**Found by** an independent check of bulk retractions, run by a model.

**How it showed.** A document was moved out and edited while the command printed its list. The new version was erased.

**Cause.** Without a condition, the command sent no expected versions, and never looked at the folder again.

**Fix.** Every retraction by selection names the version that was listed, so the store retracts none that was never in the folder. Before each write the
command also lists the folders again, and asks again where old ids lead. A move in the moment between that and the write counts as coming after the retraction.

**Cost.** One more listing, without content, for each 10,000 documents. A document that is rewritten between the last look and the write, in each of five rounds, fails the command.

**Test.** `TestAFoldersRetractionSparesWhatHasLeftSinceItWasListed` and `TestAFoldersRetractionCoversWhatIsPutMeanwhile`.
