# Bugs found by reading the code against its libraries

Read: gateway, fanout, mirror, fence, transport, credential, export, store, the client, index (not its search structures), backup and
placement. All of these were found by reading, not by a failing run, and the sizes are worked out, not measured. Only the first was also reproduced on the code before its fix.

| bug | test |
| --- | --- |
| **One valid retraction could stop every gateway for good.** Each retraction saved its document's whole list of retracted chunks, and the change kept every old and new list. 9,999 retractions of one document of 30,000 chunks made a change of over 300 MB, even without the old lists. A frame holds 256 MiB, so no reader could get past that revision: with the fix taken out, the write is acknowledged and the next search fails for the 90 s or so that the test waits. My first test, with 25,000 chunks, passed without the fix: I had counted the old lists, which gateways are not sent. A document is now saved once, and the store rejects any command that changes over 128 MiB. | `TestOddAndOversizedRequests`, `state.TestAChangeTooLargeToFollowIsRejected` |
| Connect inflates gzip after our meter, so a lane counted 64 KiB for 64 MiB. Past the limit it inflates the rest to count it, and says `resource_exhausted`, which tells a client to send it again. The gateway now inflates through the meter. | `TestOddAndOversizedRequests` |
| Connect answers a codec's error itself, with no reason, and echoed an unknown field's name at any length. | the same |
| 64 MiB of empty documents decode to several gigabytes before validation counts them. Lists are now counted first. | the same |
| A search could gather 1 GiB of text, and answers counted toward no lane. | the same, for the limit on one answer |
| An index node read any number of whole blobs at once. | none |
| `net/http` logs a handler's panic to `ErrorLog`, which we had at debug level, so nobody would have seen one. | `TestAHandlersPanicIsLoggedAndAClientsFaultIsNot` |
| A refusal that quoted invalid UTF-8 could not be encoded as a gRPC status. | `TestARefusalMayQuoteAnyBytes` |
| go-oidc keeps signing keys until it meets an unknown one, so a withdrawn key stayed trusted. | `TestStaffTokensFollowTheProvidersKeys` |
| The provider's replies had no bound. | the same |
| Each forged token made a call to the provider, and the keys could come over plain HTTP from any host. | `TestCallsToTheProviderArePacedAndNeverInTheClear` |
| A revoked key could make one more write, if a gateway's first mirror, scanned before the revocation, appeared between the key's fence and its lookup. | none: the gap is a few instructions |
| The Go client returned its last failure, so a write that one gateway may have made and the next shed was `resource_exhausted`: "nothing was done". | `TestAWriteThatMayHaveHappenedIsNeverOverload` |
| Pebble reports a value that it can't read through `Iterator.Error`, and the next seek clears that. `View.Get` would have returned an empty record, on whose word an index node deletes content. | none |

No path was found that returns a forbidden or retracted chunk, or loses an acknowledged write.

## Left as they are

- A node hangs up on a caller that is 96 MiB behind in reading. Several fetches of 60 MB documents at once can do that, and
  the calls on that connection then fail as `unavailable`.
- A gateway counts a whole document toward its lane only once it has arrived, since a version's record has no size.
- The mirror never forgets a name, so its memory follows all the names ever used, until the gateway restarts.

## Tests that others changed

Both changes in [bugs-e2e](bugs-e2e.md) are as strict as the promises allow. Tokens and waits were added only before checks
of presence, which promise 5 lets be late. Where one assertion checks both, it brings tokens from before the removal.
`GetDocument` is still asked without one. The compaction test gained a check that its premise held, and lost none.
