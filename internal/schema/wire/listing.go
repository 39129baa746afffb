package wire

// ListedWithoutValues is a bit of Listing.flags. It says that the shard may lack some of a document's metadata.
const ListedWithoutValues = 2

// DistinctValueWords is how many of Listing.distinct_values stand for one value.
const DistinctValueWords = 4
