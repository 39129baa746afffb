# scim-listings-bypass-admission

- **Found by** a lead from an independent check; a model wrote and ran the script.
- **How it showed.** With 300 listings of 5,000 users under way on two cores, a suspension took 0.7 to 0.9 s, and some listings got 503.
- **Cause.** SCIM's reads never took a turn.
- **Fix.** One that reads every user or group takes a turn among the API's listings. The suspension then took 0.03 s.
- **Test.** `TestOnlyAListingOfEverybodyWaitsForATurn`, `TestAFloodOfSCIMListingsIsHeldBack`.
- **Cost.** Such a listing may wait, or get 429.
