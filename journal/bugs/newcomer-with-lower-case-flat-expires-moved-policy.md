# A newcomer with ", flat 2" expired the moved policy

- **Found by** a follow-up of known gaps, which a model ran. See [longer addresses](newcomer-with-longer-address-expires-moved-policy.md).
- **It showed** when the old id of the policy for "4 Mill Lane" was used for a lapsed one for "4 Mill Lane, flat 2". The first was hidden. With "Flat 2" it is served.
- **Cause.** Lower-case words after a last comma were taken for a note on the same document.
- **Fix.** The English words for parts of an address count as names. A rule for any word before a number would serve a policy after ", lapsed 2020".
- **Test.** `TestACommaWithinANameOrAddressSetsOffNoNote`.
- **Cost.** None. If the text has that number already, as "2 Elm Row" does, no name or number is new, so it is an edit, which closes.
