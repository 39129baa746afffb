# One slow clock had kept versions dropped early

- **Found by** the follow-up of leads, which a model ran.
- **It showed** as a version that was to be kept for 24 hours and was gone after a minute. The gateway that took the put was two days behind.
- **Cause.** The copy was dated by that gateway's clock, and swept by a snapshot's time. A fast clock would have kept it too long.
- **Fix.** A put that keeps a superseded version, and the release of a hold, are dated by a fence's time, which a majority of each store vouches for. The store's own time was the other option, but that is one leader's clock. A hold's copy still has the gateway's minute: it is not swept while the hold lasts, the release dates it again, and a hold must not wait for clocks. So a fast clock at the hold can still keep text too long after the release.
- **Test.** `TestAGatewayWithAWrongClockDatesNoKeptVersion`.
- **Cost.** With `keep_superseded`, a put over an existing document takes one more fence. It is refused while a search would be for its clocks or for want of a majority, and so is any release of a hold.
