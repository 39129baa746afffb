package keys

// AdminKeysKey holds a wire.AdminKeys in both stores. It belongs to one cluster, so no backup has it.
var AdminKeysKey = Control.Key("admin-keys")
