# A viewer loses a small folder's own files when it takes in all the files of one from which they were revoked

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of moves out of revoked folders, which a model ran.
- **It showed** when Bob, a viewer of general/news by name, was revoked from payroll, whose files then moved into news. His grant on news was held back, and `picket lift` listed it.
  0.1.2 leaves the grant, and so serves him the files of payroll too.
- **Cause.** `carry` copies the emptied folder's revoked viewer to the paired folder, even if that is the copy's `host`.
- **Why likeness could not mend it.** Carry no viewer's revocation to a host that has that grant already, so that `withholdIfRevoked` withholds the arrivals instead.
