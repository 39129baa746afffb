# Policies from a clause library were imported slowly

- **Found by** an independent check of the importer, which a model ran.
- **It showed** on a night that deleted 200 of 600 policies and added 200.
- **Cause.** Each comparison of a deleted file with a new one searched all its peers' sentences again.
- **Fix.** They are searched once for each deleted file (`holderTable`). Bounding the peers was not chosen, since that would change decisions.
- **Test.** None is timed. 700 seeded histories ended the same with and without the table.
- **Cost.** Each deleted file is still compared with each new one.
