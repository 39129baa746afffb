# scim-filter-takes-gigabytes

- **Found by** the stress run, which a model ran.
- **How it showed.** A filter of 60,000 opening brackets took 1 GiB.
- **Cause.** The library's parser has no bounds.
- **Fix.** Length and nesting are checked first, also in a PATCH's selector.
- **Test.** `TestAFiltersNestingIsBounded`.
- **Cost.** A filter takes up to 128 KiB, nested 32 deep.
