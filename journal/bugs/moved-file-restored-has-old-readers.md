# A moved file that is restored has its old readers

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** for a memo that was copied to legal's folder and deleted a night later, and for a moved one that was restored under another name. Both had their old dates.
- **Cause.** [The rule for restored files](moved-file-restored-at-old-place-has-old-readers.md) knows only a move within one import, and only the old place. A copy and a later deletion look like [a private copy](undeleted-file-with-private-copy-is-hidden.md).
- **Fix** of the other name: [`matchBackups`](old-edition-of-file-moved-and-redacted-is-served.md).
- **Open** for the later deletion. The script `moved-file-restored-has-old-readers` shows it.
