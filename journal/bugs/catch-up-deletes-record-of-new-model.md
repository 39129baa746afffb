# A catch-up deleted the record of the new model

**Found by** a model, with a script on release 0.4.0.

**How it showed.** After a change of model, a gateway that was restarted before its first call believed whatever model answered, and recorded the wrong one for good.

**Cause.** An exact catch-up deletes each record that the old cluster lacks, and the new model's was one.

**Fix.** It leaves that record, as it leaves the admin keys that have ended here.

**Test.** "to an endpoint that then serves another model" in `TestAChangeOfModelKeepsEveryRestriction`, in `e2e`.
