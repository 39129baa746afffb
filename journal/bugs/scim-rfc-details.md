# scim-rfc-details

- **Found by** an independent check, which a model ran.
- **How it showed.** `attributes=` was ignored, `\u00eb` in a filter refused, a repeated add duplicated an address, and a 401 had no challenge.
- **Cause.** Each was left out.
- **Fix.** Each follows RFC 7644. There is still no `/.search`, and `ServiceProviderConfig` has empty URIs.
- **Test.** `TestDetailsOfTheStandard`, `TestAPatchOfOneAddressKeepsTheOthers`.
- **Cost.** None.
