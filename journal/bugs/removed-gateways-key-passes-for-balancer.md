# A removed gateway's key passes for the load balancer

*Outdated: mended by [what a bundle holds](../what-a-bundle-holds.md).*

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** A client sent the new admin key to its holder.
- **Cause:** Every gateway's API certificate has the balancer's name, and clients have only the CA's certificate.
- **Fix:** None: such a client can't learn of a revocation before it trusts a server. `gateway remove` and `move` now say that only a new CA ends the certificate.
- **Test:** None.
- **Rejected:** A list of revocations in `ca.pem`. Every client would need the new file, as for a new CA, and only Picket's own would read the list.
