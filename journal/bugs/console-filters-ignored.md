# Filters were ignored or replaced

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** for a field of spaces, which hid the folder's filter, and for a second "is not" on one field.
- **Cause.** A folder's filter was known by its empty key, and each test of a field replaced the last.
- **Fix.** Blank input is refused, a folder's filter is known by its test, and exclusions add up.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "filters that meet".
- **Cost.** None.
