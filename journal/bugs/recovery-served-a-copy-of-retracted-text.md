# A recovery served a copy of retracted text

A model found it, in a check of the work on 0.4.1. Release 0.4.0 has it too.

**How it showed.** A mail was retracted in the gap, and a reply quoted it. The recovery's load brought both, the retraction reached the mail, and the reply was served.

**Cause.** An import compares new files with what is retracted already. Nothing says in which order the gap's files came.

**Fix.** `release` waits for each file that was loaded during the hold and serves a sentence of one that was restricted then, unless an older file serves it too, as with a footer. Withdrawing those files for the next import to judge was rejected: a file that returns is its own predecessor, and would take no expiry or hold. Only whole sentences are compared, so a garbled quotation passes.

**Test.** `TestAReleaseWaitsForCopiesOfWhatWasRestrictedDuringItsHold`.
