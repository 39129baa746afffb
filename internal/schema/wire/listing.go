package wire

// ListingProtocol is the first in which index nodes answer a ListingRequest and heed Withheld and Recency, and the trail records counts.
const ListingProtocol = 6

// ListedWithoutValues is a bit of Listing.flags. It says that the shard may lack some of a document's metadata.
const ListedWithoutValues = 2

// SynonymsProtocol is the first in which gateways apply synonyms, and index nodes score them.
const SynonymsProtocol = 6

// DistinctValueWords is how many of Listing.distinct_values stand for one value.
const DistinctValueWords = 4
