# A late put undid a load that changed nothing

- **Found by** the check of the stores, which a model ran.
- **It showed** when a wrong put and a lifted expiry hung in a proxy, and were applied after the right state was loaded.
- **Cause.** The load never reached the store.
- **Fix.** A load that changes nothing is a log entry, and closes its documents' keys. Puts, postponements and withdrawals open them. See [the options](../confirming-a-document.md).
- **Test.** `TestEveryAcknowledgedPutOvertakesLateCopiesAndKeepsItsAnswer`.
- **Cost.** A `based_on` from before such a load is refused, as after a put. So is one that is older than the store's record of closings, if anything was confirmed since.

A checker that models only changes reports the resulting refusal, of a `based_on` from before an unchanged load, as one without cause. Promise 8 requires it: "even if that write changed nothing".
