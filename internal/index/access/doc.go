// Package access numbers a shard's folders depth first, so that what a rule opens or walls is a few spans of positions,
// and maps those spans to a segment's rows. All of it is a hint: the gateway rechecks every result.
package access
