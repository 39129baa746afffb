# A cluster on hold refused SCIM's renames

A model found it, in a check of release 0.4.0.

**How it showed.** A new or renamed user got 503 until the release, so the directory could not provision again before it.

**Cause.** The search for other spellings waited for a gateway that serves.

**Fix.** It waits only for the mirror. The directory's own key is still refused on hold, since its revocation may be in the gap: the manual says to use the admin key.

**Test.** `TestAClusterOnHoldTakesTheDirectoryAndACatchUpOverrulesWhatIsStale`.
