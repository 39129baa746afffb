# catch-up-leaves-newer-version-on-old-disks

Open. Catch-up lists a version that is newer than the backup, and doesn't read it from the old index disks. Found by the journal's own list, which a model wrote.

No fix was run. Such a version may be served only once every revocation before it is known, must be embedded again after a change of model, and would
put a withdrawn record back in service under the same number. The document is now named on every run until it is put again, and a held one is saved.
