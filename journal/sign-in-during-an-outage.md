# Staff stay signed in while their provider is down

**The problem.** A gateway dropped the provider's keys every ten minutes, so that a withdrawn key would end. If the provider was then down, every member of staff was refused,
though their tokens were valid. And whether a token or the provider was at fault was read from the wording of go-oidc's error. Both were found by reading the code.

| option | why not |
| --- | --- |
| Keep the keys until a fetch succeeds | A gateway that is cut off from the provider would trust a stolen key for good |
| Always refresh in the background | After an idle hour, the first request would be judged by hour-old keys, though the provider answers |
| Always wait for the refresh | With a provider that hangs, every search would take 5 s |
| Wrap go-oidc's remote key set | A 502 or a damaged key set still comes back only as text, and nothing tells when its keys were fetched |
| **Fetch the keys ourselves. Wait for a refresh, unless one has failed in the last minute** | Chosen |

These were compared on paper. The last keys serve for up to 24 hours. go-oidc still verifies each token, against a static key set, and a wrapper notes whether the signature was what failed.

**Costs.** A key that is withdrawn during an outage is trusted until that ends, or for a day; `picket sign-in --off` ends it at once.
An unknown signature costs two calls to the provider, where it cost one. They are paced as before.
