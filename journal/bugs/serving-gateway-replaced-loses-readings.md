# Repair replaced a gateway that was serving

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Its last readings were missing from the trail.
- **Cause:** Only calls to it counted as signs of life.
- **Fix:** A gateway that still polls a store keeps its place.
- **Test:** `TestAGatewayThatStillCallsTheStoresKeepsItsPlace`.
