# `audit changes` lacked the revocation of a dropped row

A model found it, in a check of release 0.4.0.

**How it showed.** A person revoked a row that its feed had dropped. It was held back when it returned, and no line said who had closed it.

**Cause.** Only facts were described, and that revocation writes only a pin.

**Fix.** A person's pin without a change of its fact gets a line. The gateways' index of the history has pins too, and so is made again once after the upgrade.

**Test.** `TestTheHistoryHasARevocationOfARowThatItsFeedHadDropped`.
