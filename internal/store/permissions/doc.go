// Package permissions is the permission store's state machine. It is where promise 9, that restrictions
// stick, is kept for permissions.
//
// Each change of a write goes through four steps:
//
//  1. It is read as an edit of one key, and the key's slot is loaded (slot.go).
//  2. decide.go says what the slot becomes, by the table below.
//  3. The slot is saved. Whatever has thereby left a group or folder may keep its walls and level (keep.go).
//  4. If the edit closes access, it is repeated under all later and other names of the same things (forward.go).
//
// # Words
//
// A source is a feed, or "hand" for a person. A slot has a fact, the sources that have that fact, and a pin.
// The pin holds three things, each of which may be empty:
//
//   - whether the slot is closed, and which feeds have agreed to that since;
//   - the deferred edits: what each feed has requested and may not have. Users see them as "held back",
//     and the stored format calls them wishes;
//   - for a kept wall, the groups and folders that it came from.
//
// A grant is a viewer or a membership. A restriction is a wall, a suspension, the level of a document or folder, or a
// limit: a required group, "inherit false" (limits.go), or a grant's end (ends.go).
// A feed "lacks" a row that is missing from its whole export.
//
// # States
//
// "Defer" leaves the fact alone and records the feed's edit. Lifting applies a deferred edit, and clears the pin.
//
//	state               a feed has the row    a feed lacks it        a feed removes it     by hand: add      by hand: remove
//	------------------  --------------------  ---------------------  --------------------  ----------------  ---------------
//	no grant            granted               -                      -                     granted           closed
//	granted             the feed is a         the feed is no source; no grant, or closed   -                 closed
//	                    source, hand is not   the last one ends it   if other feeds had it
//	closed              defer                 agreed after 30 days   as if it lacks it     granted, with the closed
//	                                          (lacked.go)                                  feeds that have it
//	closed, and this    granted; other feeds  -                      -                     as above          closed
//	feed has agreed     still wait
//	------------------  --------------------  ---------------------  --------------------  ----------------  ---------------
//	no restriction      restricted            -                      -                     restricted        -
//	restricted          the feed is a source  defer, unless another  lifted if it alone    hand is a source  lifted
//	                    and nothing is listed feed has it too        has it; else defer
//	kept                the feed is a source  stays deferred         defer                 hand is a source  lifted
//
// Lifting a restriction needs the scope lift. Without it a feed's edit is deferred, and a person's write fails.
// An authoritative load lifts what its feed alone has, even by lacking the row, but for a suspension (authoritative.go).
// A write with keep_pins, which may be stale or cut short, neither agrees nor profits by an earlier agreement.
// Nor does it give up a claim: its source keeps a shared restriction, and a parent that it lacks stays reserved for it.
//
// The facts that have a value follow the same rows:
//
//   - A clearance is a grant (clearance.go). Lowering it is a removal, and raising it an addition.
//     What a person leaves of a feed's clearance remains that feed's.
//   - A level is a restriction (levels.go). A feed's lower level is always deferred, and lifting it
//     uncovers the levels that other sources have set beneath.
//   - A parent is a grant (place.go), and a feed's move is deferred while another source has placed the object,
//     or would make a cycle with another's. The source "folders" gives way to all, and takes over from nobody.
//
// A membership or parent may be walls-only. It counts as present for walls, levels and removals, and as no grant
// for an addition, which makes it an ordinary one. Adding it over a grant is a removal of that grant. A walls-only
// parent that can't be had, since the object is placed elsewhere or would be inside itself, gives its present walls.
//
// What leaves a group or folder keeps the walls and level that it had there, as facts with the source "kept",
// unless a person with the scope lift takes it out. A member that rejoins loses the walls that it kept.
// A user who would keep many keeps a walls-only membership instead (keep_membership.go).
// Only a connector opens its own rows, and its membership stays walls-only until it ends that (connected.go).
// A temporary wall, which a large load puts up while it writes, has no pin: its source takes it down.
// One that was abandoned is listed, and one that was kept is an ordinary wall.
//
// An end or a standing revocation is an exclusion (exclusions.go). What moves from under one takes a departure, a frozen
// copy of its old path, by which readers decide (departures.go). A move writes only what has changed since the last
// (frozen_heads.go), and what nothing names is freed (frozen_txn.go). readers.go is the one comparison of who reads two places.
//
// # New names
//
// All that closes one thing is a value, [restrictions]. A rename, move, merge, copy or return carries it to the
// new name with one function (carry.go). A restriction arrives as made by hand, or as kept. A closed slot arrives
// closed, with no feed's agreement, and a lowered clearance as the most that a feed may give.
//
// Whatever closes an old id later reaches every present place of its thing, by links (forward_links.go), and all of
// a user's spellings (forward_directory.go). Only an exact link carries a parent (forward_parent.go). What a guessed
// one closes is listed, as a deferred edit of "hand". An id in service that a feed moves text to loses the readers
// that the old id lacks (forward_named.go).
//
// # Provisional restrictions
//
// A copy that is only suspected changes no slot. Its restrictions lie over the slots, each with the questions by which it
// came (provisional.go, provisional_copy.go), until a person keeps or releases those (answer.go). Package provisional has the rule.
//
// twin_test.go checks the table against a naive twin, and claims_test.go the facts with a value. carry_test.go and
// forward_parent_test.go check a renamed store against one that is not, and forward_links_test.go where closings go.
// departures_twin_test.go checks loads of any size against a model of departures.
package permissions
