package wire

// Calls of picket upgrade finalize, which end whatever is left of replicas that came to differ under an earlier release.
const (
	// MethodCompare has a store's replicas compare themselves. Only a leader that has found all alike answers it: Empty, Empty.
	MethodCompare Method = 23
	// MethodReloadMirror has a gateway drop its mirror, and is answered once it has scanned the stores again: Empty, Empty.
	MethodReloadMirror Method = 143
)
