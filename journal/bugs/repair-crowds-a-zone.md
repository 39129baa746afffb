# Repair gives one zone most of a store's voters (open)

- **Found by** the design of repair. The script now shows it.
- **Not mended.** With two zones left, no layout of three voters survives either's loss. Without the repair the store survives the loss of no host. `spreadAgain` undoes the crowding once a free spare is up in a third zone, and the replaced node that returns can't be that spare.
