# A replaced host keeps the admin key

*Outdated: mended by [what a bundle holds](../what-a-bundle-holds.md).*

- **Found by** the design of repair. The script now shows it.
- **Not mended.** The controller can't rotate a key that the operator's programs use. A gateway needs only the key's hash, so new bundles could go without the key, but commands and containers read it from there, and the host would still have the secret.
