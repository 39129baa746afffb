# A corrected figure before a capital is held back

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [corrected rates](corrected-rate-is-held-back.md).
- **It showed** when "2.2 GB of mail may be kept…" was retracted, and corrected to 2.3 or 3.3. With "gigabytes", 2.3 is served.
- **Cause.** Not traced. A figure before a capital probably passes for a clause's number. A word before it, as in "Only 2.2 GB", doesn't help.
- **Why it stays.** No fix has been tried since the script was written.
