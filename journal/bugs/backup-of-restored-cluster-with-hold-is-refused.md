# A backup by an unreleased build is refused

A check of catch-up, which a model ran, found that a backup with a key `held/…` is called damaged. Only builds between 0.1.2 and the next release put
that key in a backup, and only in a restored cluster. No code is kept for those.
