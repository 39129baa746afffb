# refused-put-sends-retracted-text

**Found by** the follow-up of leads, which a model ran.

**How it showed.** The text of a refused or outdated put went to the embedding service.

**Cause.** It was embedded before the store judged the put.

**Fix.** The gateway reads the records first, embeds nothing that won't be stored, and makes the command depend on those records.

**Test.** `TestAPutThatMakesNoVersionSendsNothingToTheEndpoint`.

**Cost.** One more read of the store for a put that needs the endpoint. A put that is refused only as a late write is still embedded.
