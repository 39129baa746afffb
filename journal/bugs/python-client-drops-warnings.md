# python-client-drops-warnings

- **Found by** an independent check of the clients, run by a model.
- **How it showed.** A copy didn't say that its title or metadata was withheld, nor a retraction that it had closed other documents.
- **Cause.** The classes had no fields for them.
- **Fix.** `StoredDocument` has `title_withheld` and `metadata_withheld`, and `Written` has `other_documents`.
- **Test.** `test_answers_keep_their_warnings`.
