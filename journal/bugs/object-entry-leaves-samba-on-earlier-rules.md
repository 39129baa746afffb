# An object entry left Samba on a file's earlier rules

A model found it.

**How it showed.** A private file got an allow for ana, followed by an object entry. Samba went on refusing her, and Picket served her.

**Cause.** Samba makes no Unix list for a descriptor with any entry but an allow or a deny. The connector knew only of a deny after an allow.

**Fix.** The list of known bad cases became one good case: without `--windows`, only plain denies followed by plain allows admit anybody.

**Test.** `TestSambaAdmitsOnlyByPlainEntries`.
