package keys

// AdminKeysKey holds a wire.AdminKeys in both stores. It belongs to one cluster, so no backup has it.
var AdminKeysKey = Control.Key("admin-keys")

// EndedAdminKeysPrefix and a hash in hex say, in the permission store, that an admin key has ended. Backups have these,
// since the cluster that one is restored into may have been made from the old bundles.
var EndedAdminKeysPrefix = Control.Key("ended-admin-key 1/")
