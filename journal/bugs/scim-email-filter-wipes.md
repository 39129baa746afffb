# scim-email-filter-wipes

- **Found by** an independent check, which a model ran.
- **How it showed.** A PATCH of `emails[primary eq true].value` deleted every address.
- **Cause.** A selector that wasn't understood counted as none.
- **Fix.** Any one equality selects, and other selectors are refused.
- **Test.** `TestAPatchOfOneAddressKeepsTheOthers`.
- **Cost.** None.
