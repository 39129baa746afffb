# A slow put that is abandoned quickly replaces a later one

Open.

- **Found** as what [the fix for stalls](quickly-abandoned-put-replaces-later-put.md) left.
- **It shows** when a bare put takes under 250 ms at a running gateway, and its caller gives up sooner behind a proxy that keeps the connection.
  A newer text is acknowledged meanwhile, and the put replaces it.
- **Tried.** Giving every bare put the basis of its landing. That rules it out, and refused 71% of the puts of 4 concurrent writers of one
  document, and 97% of those of 32. Programs that follow the manual rely on those taking turns.
- **Why no fix keeps both.** Take one history in which the caller has gone, and one in which it waits. Every node gets the same bytes at the same times in both.
  The put must fail in the first and succeed in the second. Acknowledging it as an earlier version would serve both, but version numbers have no room between them.
- **Also weighed.** Answering the overtaken put with version 0, as if skipped, breaks the contract's "a new version of each document", and keeps its text from a hold.
  Refusing it only if the later put came to the same gateway would pass the script, and leave the same history open across two gateways.
- **Ways round it.** Our clients, `based_on`, `expected_version` and `source_version` each rule it out. Such a put never lifts a retraction or an expiry.
