# After an upgrade from 0.1.1, `audit verify` can say that a gateway crashed

Open, with no fix. An independent check of upgrades, which a model ran, found it.

If 0.1.1's gateway stops after the version store, it can't write its last anchor, and it leaves no other sign of a clean stop. Its disk and
the store are then what a crash leaves. Calling that chain closed would vouch for real crashes too, so `verify` exits with 3, "uncertain",
until the chain has aged out. Stopping the gateways first avoids it, and the upgrade's steps say so.
