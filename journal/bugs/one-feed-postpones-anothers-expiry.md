# One feed postponed an expiry that another had named

- **Found by** the check of imports, which a model ran.
- **It showed** as an expired document that was served again, with exit 0.
- **Cause.** A second source's date was recorded only if it was earlier, and never for a retracted document.
- **Fix.** Any date from a second source, or from a document that was merged in, leaves the expiry to people. See [the options](../confirming-a-document.md).
- **Test.** `TestNoSourcePostponesAnExpiryPastAnothersDate`, and `TestAMoveKeepsBothSourcesExpiries`. One step of `TestALoadPostponesOnlyItsOwnExpiry` expected the bug.
- **Cost.** A document that two feeds date needs `picket expire` at each renewal.
