# A corrected figure before a capital was held back

- **Found by** a follow-up of known gaps, which a model ran. See [corrected rates](corrected-rate-is-held-back.md).
- **It showed** when "2.2 GB of mail may be kept…" was retracted, and corrected to 2.3 or 3.3. With "gigabytes", 2.3 was served.
- **Cause.** A figure before a capital passed for a clause's number, a footnote's mark or the end of a label, so the rest was marked by itself.
- **Fix.** It is neither before a unit or a currency's code that "of" or "per" follows.
- **Test.** `TestAQuantityIsNoClauseNumber`.
- **Cost.** Other corrections, such as of "2.2 GB is the limit", still need `--reinstate`. Nothing tells those from a renumbered "2.2 GB is not covered", which must stay retracted.
