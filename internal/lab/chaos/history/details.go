package history

// Key is a credential, and in a KeyUsed event what was tried with it.
type Key struct {
	Name, Scope string
	// Created is when its creation was acknowledged.
	Created Time
	// Call is the name of the API's call.
	Call string `json:",omitempty"`
	// Mark is the user whom a WritePermissions call adds to the run's group of marks.
	Mark string `json:",omitempty"`
}

// MarksSuffix ends the name of the group that calls with named keys write to.
// Their outcomes may stay unknown, so that group is no part of the model.
const MarksSuffix = "-marks"

// Verification is what picket audit verify --json printed for the requests between two times.
type Verification struct {
	From, To  Time
	Passed    bool
	Responses int64
	Findings  []Finding
}

// Finding is one complaint of picket audit verify.
type Finding struct{ Kind, Where, Message string }

// Restored says how far the restore of a backup had come when a call was made.
type Restored struct {
	// Backup holds the backup's revisions, and Began and Ended are when it was taken.
	Backup       Point
	Began, Ended Time
	// CaughtUp names the stores whose disks picket catch-up has read since the old cluster's last write.
	CaughtUp Stores
	Released bool
}

// Stores is a choice among the two stores.
type Stores struct{ Permissions, Versions bool }

// Any reports whether either is chosen.
func (s Stores) Any() bool { return s.Permissions || s.Versions }

// The events of cases. Each names its cases in Event.Cases.
const (
	// Planned says which trial a case is part of.
	Planned Kind = "planned"
	// Opened says that all that a case needs to be open has been acknowledged.
	Opened Kind = "opened"
	// Restricted is a restriction by hand that was acknowledged.
	Restricted Kind = "restricted"
	// Abandoned is a write that would open the case, whose caller had its answer or gave up at End.
	Abandoned Kind = "abandoned"
	// LoadBegan comes before an import or a sync starts, with every case that its source has ever had.
	LoadBegan Kind = "load-began"
	// LoadEnded comes after it, with the same cases. Its Code is 0 if it exited with 0.
	LoadEnded Kind = "load-ended"
	// Look is an answered attempt to read a case's text.
	Look Kind = "look"
)

// A Case is one user and one text, with a single fact that decides whether the
// user may read it. Commands and abandoned writes don't tell their revisions, so
// they work on cases, which lie outside the company and are judged by effect.
type Case struct {
	// Name says which kind of fact it is, too.
	Name string
	// Trial is set if the case tries one way to lift a restriction.
	Trial Trial `json:",omitempty"`
	// Row is what a load's files say about the fact.
	Row Row `json:",omitempty"`
	// Lasting marks a restriction that no file can agree with, such as a retraction or a person's wall.
	Lasting bool `json:",omitempty"`
	// Shown says whether a look found the text.
	Shown bool `json:",omitempty"`
}

// A Trial is a way in which a restriction might be lifted unasked. Each is counted by itself, so that none goes untried.
type Trial string

const (
	// StaleFile is a load of permissions that their source has replaced, or that are dated before its last.
	StaleFile Trial = "stale-file"
	// StaleFolder is a load of a folder as it was before a file was merged, split or renamed.
	StaleFolder Trial = "stale-folder"
	// Correction is a load of a clause that was retracted and corrected.
	Correction Trial = "correction"
	// Title is the same, of a clause that was also the title.
	Title Trial = "title"
	// Directory is a removal or a rename by SCIM.
	Directory Trial = "directory"
)

// Row is what a load's files say about a case.
type Row string

const (
	// Silent files say nothing that the load may act on: it only adds, the row is cut off, or they are stale.
	Silent Row = ""
	// Grants means that the files hold the grant, the membership or the text.
	Grants Row = "grants"
	// Drops means that a whole export or folder lacks the grant, the membership or the text.
	Drops Row = "drops"
	// Restricts means that the files hold the wall, the level or the suspension.
	Restricts Row = "restricts"
)
