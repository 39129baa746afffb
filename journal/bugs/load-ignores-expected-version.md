# A load ignored an unchanged document's conditions

- **Found by** a recorded run, which a model ran.
- **It showed** as a request that wrote its second document, though the first had a wrong `expected_version`.
- **Cause.** The gateway dropped the conditions with the put.
- **Fix.** The store checks `expected_version` and `based_on` of a confirmed document. `picket import` says `rerunnable`, so that a file can be imported twice.
- **Test.** `TestAnUnchangedDocumentMustMeetItsConditions`.
- **Cost.** A feed that repeats old conditions under a new request id must say `rerunnable` too.
