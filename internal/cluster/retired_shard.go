package cluster

// IsShardRetired tells a shard that is gone for good from one that this copy of the configuration has yet to hear of.
func (c *Config) IsShardRetired(shard int) bool {
	return c.IsRetired(NewNode(Index, shard, 0, "").Name)
}
