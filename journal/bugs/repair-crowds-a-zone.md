# Repair gives one zone most of a store's voters (open)

- **Found by** the design of repair. The script now shows it.
- **Not mended.** With two zones left, no layout of three voters survives either's loss. Without the repair the store survives the loss of no host. `spreadAgain` undoes the crowding once a free spare is up in a third zone, and the replaced node that returns can't be that spare.
- **The attempt** took the exception out of `whyUnfit`, so that no repair crowds a zone. The script passed. But when one more store host was killed while the zone was still lost, the cluster stopped, where it now serves.
  `TestTwoZonesAreCrowdedOnlyWhileTheThirdIsLost` failed too. That trades one outage for another, so it was dropped. A fix must let the node that returns take its place back, with none of its old data.
