# A clause from another host sheds its wall beside a local copy

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

Open, until the other host's next import.

- **Found by** work on moves between hosts, which a model did.
- **It showed** when a walled clause moved to a host where another file already had it. It was served there without the wall.
- **Cause.** Text that a file of this host keeps is taken to come from that one.
- **Tried.** Taking it from the other host too. That [walled innocent folders](template-on-other-host-walls-whole-folder.md), and that page shows why the two can't be told apart.
