# `document_ids` listed retracted documents, so a program's patch failed

**Found by** an independent check of clients and connectors, run by a model.

**How it showed.** A program for 0.3.0 patched a folder's ids. One was retracted, and the whole patch was refused.

**Cause.** The fix for a folder's missing files changed what the call returns for every caller.

**Fix.** It lists what is in service again. A retraction asks for the rest with `out_of_service=True`.

**Test.** `test_a_folders_ids_lead_nowhere_else`.
