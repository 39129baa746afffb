# A put that is abandoned quickly replaces a later one

Open.

- **Found by** work on [abandoned grants](quickly-abandoned-grant-undoes-revocation.md), which a model did.
- **It showed** when a bare put lay unread for 0.15 s behind a proxy. Its caller gave up, a newer text was acknowledged elsewhere, and the put then replaced that.
- **Cause.** A bare put whose connection is open may take a newer basis within 250 ms, unless it would lift a retraction or an expiry.
- **Why it stays.** The gateway sees the same bytes and times as from the slower of two concurrent writers, who must both succeed.
  Our clients, `based_on`, `expected_version` and `source_version` each rule it out.
