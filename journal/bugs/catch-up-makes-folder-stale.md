# catch-up-makes-folder-stale

Open. After a catch-up, an unchanged folder can be refused as stale until `--as-of now`. Found by the check of recovery, which a model ran.

No fix was run. Counting a withdrawn record with the same sketch as kept would also let a stale copy bring back a deleted file. The record needs a field
that says who withdrew it.
