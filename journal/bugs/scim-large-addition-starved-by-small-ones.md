# scim-large-addition-starved-by-small-ones

- **Found by** an independent check, which a model ran.
- **How it showed.** An addition of 6,000 members got 503 at every repeat while the directory added single ones to that group.
- **Cause.** An addition guarded the group's record, in case a whole list had come since. Every addition saves that record, and so closed it.
- **Fix.** An addition opens only its memberships and the group's list key (`late-scim-request-undoes-refused-removal`), and closes no record. A first step that leaves a group's attributes as they are doesn't open its record.
- **Not chosen.** Passing over those who are members already: the request would still be refused for nothing. Sparing only them the list key: a late addition could then hold up a list's removal of them.
- **Test.** `TestALateAdditionYieldsToClosingsAndToNothingElse`.
- **Cost.** A field in the log's commands. An addition still yields to a later whole list that has its members, and a change of attributes to any later request for that user or group.
