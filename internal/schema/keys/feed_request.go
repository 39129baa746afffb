package keys

import "strings"

// feedRequest begins the request id of a retraction that a feed makes. The id names the feed, since the gateways of an
// earlier release would refuse a new field, and with it the retraction.
const feedRequest = "picket-feed:"

// FeedRequestID returns a request id for which the history records a source.
func FeedRequestID(source, random string) string { return feedRequest + source + ":" + random }

// FeedOfRequest undoes FeedRequestID, and returns "" for any other id.
func FeedOfRequest(id string) string {
	rest, isFeeds := strings.CutPrefix(id, feedRequest)
	if source, _, found := strings.Cut(rest, ":"); isFeeds && found {
		return source
	}
	return ""
}
