# short-snippet-is-served-in-metadata

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A metadata value that has under six words of a retracted sentence among others is served.
- **Cause.** `quotes` needs a statement, so that stock phrases stay served.
- **Open.** It is what [that work](quoted-snippet-is-served-in-metadata.md) left.
