package wire

// ListingProtocol is the first in which index nodes answer a ListingRequest and heed Untitled and Recency, and the trail records counts.
const ListingProtocol = 6

// The bits of Listing.flags say what a document was matched without.
const (
	ListedWithoutTitle = 1 << iota
	ListedWithoutValues
)

// DistinctValueWords is how many of Listing.distinct_values stand for one value.
const DistinctValueWords = 4
