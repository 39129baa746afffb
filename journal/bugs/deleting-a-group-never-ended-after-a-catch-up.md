# Deleting a group never ended after a catch-up

The twin of the directory found it, by hanging.

**How it showed.** A user joined a group in the gap, and was deleted in the restored cluster. After the catch-up a DELETE of the group wrote for ever.

**Cause.** The list brought the key of her membership. A removal passed over ids without a record, and the deletion waited for the group to be empty.

**Fix.** A removal deletes that key with or without a record.

**Test.** `TestADeletedUsersMembershipKeepsNoGroupFromBeingDeleted`.
