# scim-leaver-keeps-other-spelling

- **Found by** the check of clients, which a model ran.
- **How it showed.** A deleted user read on under a spelling that a feed had introduced later.
- **Cause.** One similar name was linked, one way, and only when the user was named.
- **Fix.** The store links another case as soon as a rule uses it, and SCIM all spellings whenever it names, suspends or resumes the user. Closings go both ways.
- **Test.** `TestAClosingUnderAnyNameReachesAllOfThatPersonsAndNobodyElses`, `TestEverySpellingLeavesWithARehire`.
- **Cost.** With a directory, a write reads its record of each user that it names. A lookalike who isn't in the directory is suspended with the user.
