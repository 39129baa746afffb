# An older batch beside an export kept a dropped row

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** Tuesday's batch was imported while Wednesday's export was being synced. A claim that the export lacked was served until the next one.

**Cause.** The sync read its source's roster before the store had the export's date. A batch in between passed the gate, and wasn't on that roster.

**Fix.** The sync reads the roster again at its end, and names the newcomers that it lacks. The gate keeps those of a later batch. A batch joins the roster before it puts, so none can be missed. It costs a second reading of the roster.

**Test.** `TestAnOlderBatchBesideAnExportKeepsNoRowThatTheExportLacks`.
