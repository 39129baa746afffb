# Spare gateways don't return from empty disks

*Outdated: mended by [what a bundle holds](../what-a-bundle-holds.md).*

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** With every gateway a spare, and all their disks empty, none served.
- **Cause:** No node has the gateways' keys then, since a spare's bundle must not.
- **Fix:** None that needs no operator. `picket status` now says to move one.
- **Test:** None.
