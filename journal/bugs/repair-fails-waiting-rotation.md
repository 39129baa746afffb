# A repair failed a waiting rotation

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** The spare was sent the lost node's key, and refused it.
- **Cause:** The keys were issued for the nodes as they were at the start.
- **Fix:** The rotation begins again after a repair. It also revokes the certificate of the replaced host.
- **Test:** `TestARotationOutlastsARepair`.
