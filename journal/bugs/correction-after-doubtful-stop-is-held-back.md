# correction-after-doubtful-stop-is-held-back

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A correction after "Ltd.", "Mr." or an ellipsis within a retracted sentence is held back until it is reinstated.
- **Cause.** The sign may end a sentence, so what precedes it has a mark.
- **Open.** It is what [that work](correction-after-abbreviation-is-held-back.md) left.
