# feed-cannot-end-own-suspension

- **Found by** an independent check, which a model ran.
- **How it showed.** A feed suspended and resumed kim. The directory's Kim stayed suspended, and nothing was listed.
- **Cause.** The suspension was repeated as a person's, and the resumption was not repeated.
- **Fix.** Under other names it has the source `other-names`, and ends with its last cause. A row that is merely missing only lists it.
- **Test.** `TestAClosingUnderAnyNameReachesAllOfThatPersonsAndNobodyElses`, `TestAFeedEndsItsSuspensionAfterARenameButNotByLackingTheRow`.
- **Cost.** One key for each cause. A copy of the store that lacks those keys keeps the suspension until `picket resume`.
