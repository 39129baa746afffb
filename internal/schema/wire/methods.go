// Package wire holds the messages that nodes exchange and store.
package wire

// Method names a call between nodes. Numbers are never reused.
type Method uint8

// Calls to a store. Numbers up to 39 are the store's own.
const (
	MethodWrite       Method = 1 // WriteRequest, WriteResponse
	MethodPoll        Method = 2 // PollRequest, PollResponse
	MethodFollow      Method = 3 // FollowRequest, Batch
	MethodScan        Method = 4 // ScanRequest, ScanResponse
	MethodGet         Method = 5 // GetRequest, GetResponse
	MethodEnvelope    Method = 6 // Envelope, one-way between replicas
	MethodCheckID     Method = 7 // GetRequest with only a request id and its author, GetResponse
	MethodUndelivered Method = 9 // Point with only the term whose leader a relayed write did not reach, Empty
	// MethodTimeSync has a replica write and sync one block, for a peer to compare disks: Empty, SyncTime.
	MethodTimeSync Method = 22
	// MethodAcceptLoss lets a majority of empty disks go on from what the others hold: Empty, Empty.
	MethodAcceptLoss Method = 20
	// MethodTestify is a store's call to a witness, which is any node outside it: Summons, Testimony.
	MethodTestify Method = 21
)

// Calls to an index node. Numbers up to 79 are the index's own.
const (
	MethodSearch   Method = 40  // ShardSearchRequest, ShardSearchResponse
	MethodProgress Method = 41  // ProgressRequest, Progress
	MethodStage    Method = 42  // StageRequest, Empty
	MethodFetch    Method = 43  // FetchRequest, FetchResponse
	MethodHolds    Method = 44  // HoldsRequest, HoldsResponse
	MethodCopy     Method = 45  // CopyRequest, FetchResponse
	MethodList     Method = 46  // ListRequest, ListResponse
	MethodRemains  Method = 121 // RemainsRequest, RemainsResponse
	MethodErased   Method = 60  // ErasedRequest, ErasedResponse

	MethodListSegments Method = 70 // Empty, SegmentOffers
	MethodReadSegment  Method = 71 // ReadSegmentRequest, bytes
)

// MethodStatus is answered by every node: Empty, NodeStatus.
const MethodStatus Method = 80

// Calls about the audit trail. Every node answers them, except that only gateways answer MethodWhoSaw.
const (
	MethodListTrail  Method = 81 // ListTrailRequest, ListTrailResponse
	MethodReadTrail  Method = 82 // ReadTrailRequest, ReadTrailResponse
	MethodWhoSaw     Method = 83 // picket.v1.WhoSawRequest, WhoSawResponse
	MethodWriteTrail Method = 84 // WriteTrailRequest, WriteTrailResponse
	MethodPruneTrail Method = 85 // PruneTrailRequest, Empty
)

// Calls to every node, about certificates.
const (
	MethodRevocations Method = 90 // Revocations, Revocations
	MethodInstall     Method = 91 // InstallRequest, Empty
)

// Calls about the cluster's protocol. A caller that is too old for the cluster may still make the first two.
const (
	MethodProtocols       Method = 140 // to any node: Empty, Protocols
	MethodStoreProtocol   Method = 141 // to a store's replica: Empty, Protocols with only in_force
	MethodPromiseProtocol Method = 142 // to any node: Protocols with only promised, Empty
)

// Calls about the cluster's membership.
const (
	MethodMembership  Method = 150 // to any node, even from one that has been replaced: Membership with only its digest, Membership
	MethodPublish     Method = 151 // to any node: Membership, Empty
	MethodReach       Method = 152 // to any node, which tries the named one if there is any: ReachRequest, ReachResponse
	MethodGatewayKeys Method = 153 // from a gateway to another, or to the permission store: Empty, GatewayKeys
	MethodFindTrail   Method = 154 // to a gateway, which refuses unless another's trail has a copy: ListTrailRequest, Empty
	MethodHasHeard    Method = 155 // to a store's replica, which refuses unless that witness has polled it: ReachRequest, Empty
)

// MethodListingPage is answered by gateways: ListingPage, a response of picket.v1.AccessService.
const MethodListingPage Method = 120

// MethodEmbed is answered by gateways with an embedding endpoint. Both messages are a picket.v1.Document:
// the request's chunks have texts, and the response's have their vectors.
const MethodEmbed Method = 130

// MethodShardReach is answered by gateways that are ready: Empty, ShardReach.
const MethodShardReach Method = 131

// MethodDrain has a gateway stop serving, and is answered once it has: Empty, Empty.
const MethodDrain Method = 109

// MethodDepositKeys is from a gateway to a replica of the permission store: GatewayKeys, Empty.
const MethodDepositKeys Method = 101

// MethodShareSecrets is answered by gateways: Secrets, Secrets.
const MethodShareSecrets Method = 100
