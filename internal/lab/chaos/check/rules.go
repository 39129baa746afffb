package check

// Rule is one thing that Picket promises, small enough to count.
type Rule int

// The rules, in the order of the promises.
const (
	Fresh Rule = iota
	Rising
	Allowed
	Tokens
	Text
	Citations
	Tools
	Agree
	Unexpired
	SnapshotTime
	RefusesSkew
	InTime
	FullInTime
	NeverLate
	RefusesMinority
	Recovers
	PermissionsKept
	DocumentsKept
	SearchableAgain
	Full
	WellFormed
	Scores
	WordScores
	BestMatches
	Counts
	Sorted
	Typos
	TypedFirst
	Pages
	Context
	NoLateWrite
	Sticks
	StaleFiles
	StaleFolders
	Corrections
	Titles
	Directory
	LoadsApply
	RefusesLoss
	HoldsHold
	Receipts
	KeyEnds
	KeyScope
	KeyWrites
	InTrail
	TrailTrue
	TrailSurvives
	VerifyQuiet
	VerifySees
	Explains
	BackupFresh
	RestoreHeld
	RestoreEqual
	CatchesUp
	RestoreTokens
	RestoreNumbers
	Lists
	Changed
	Numbers
	Preconditions
	Replays
	Errors
	StaysUp
	CommandsHold
	ruleCount
)

const (
	lateShare = 0.01
	minRecall = 0.95
)

var rules = [ruleCount]struct {
	promise, says string
	// share is the part of the observations that the promise lets fail.
	share float64
	// optional rules need a fault, or luck, to be tested at all.
	optional bool
	// fault, if set, is a kind of fault that must test the rule if the run has it.
	fault string
}{
	Fresh:        {promise: "1 saved", says: "a snapshot has every write acknowledged before its query"},
	Rising:       {promise: "1 saved", says: "revisions rise, and none is used twice"},
	Allowed:      {promise: "2 one snapshot", says: "each result is allowed at the snapshot"},
	Tokens:       {promise: "2 one snapshot", says: "the snapshot is no older than a presented token"},
	Text:         {promise: "2 one snapshot", says: "text, title and metadata are the version's; one token"},
	Citations:    {promise: "2 one snapshot", says: "Check allows exactly what is visible at its snapshot"},
	Tools:        {promise: "2 one snapshot", says: "MCP gives the version's text, with its snapshot"},
	Agree:        {promise: "3 stores agree", says: "no write without those acknowledged before it was sent"},
	Unexpired:    {promise: "4 expiry", says: "a result with an expiry has not reached it"},
	SnapshotTime: {promise: "4 expiry", says: "the snapshot's time follows the true start and tokens"},
	RefusesSkew:  {promise: "4 expiry", says: "refused past 500 ms of clock uncertainty", optional: true},
	InTime: {
		promise: "5 never wrong",
		says:    "a new version or grant is found within 30 s (99%)", share: lateShare,
	},
	FullInTime: {
		promise: "5 never wrong",
		says:    "no answer is short of writes over 30 s old (99%)", share: lateShare,
	},
	NeverLate:       {promise: "5 never wrong", says: "GetDocument's not_found is never late"},
	RefusesMinority: {promise: "5 never wrong", says: "refused without a majority of both stores", optional: true},
	Recovers:        {promise: "6 durable", says: "a healed cluster catches up unaided"},
	PermissionsKept: {promise: "6 durable", says: "each permission reads back at the end"},
	DocumentsKept:   {promise: "6 durable", says: "each document reads back at the end"},
	SearchableAgain: {promise: "6 durable", says: "each document is searchable at the end"},
	Full:            {promise: "7 full answers", says: "limit results, or all that are indexed, unless partial"},
	WellFormed:      {promise: "7 full answers", says: "best first, none twice; filter and require_complete hold"},
	Scores:          {promise: "7 full answers", says: "scores are within 0.02 of exact"},
	WordScores:      {promise: "7 full answers", says: "scores by words follow from the visible chunks alone"},
	BestMatches:     {promise: "7 full answers", says: "no indexed match beats a full answer's last result, or is nearer than a kept one"},
	Counts:          {promise: "7 full answers", says: "counts have all that is indexed, and nothing hidden", optional: true},
	Sorted:          {promise: "7 full answers", says: "a sort is in order, and skips nothing indexed", optional: true},
	Typos:           {promise: "7 full answers", says: "corrections follow from the visible chunks alone", optional: true},
	TypedFirst:      {promise: "7 full answers", says: "typed words go before corrections and synonyms", optional: true},
	Pages:           {promise: "7 full answers", says: "no page repeats a chunk, or passes max_per_document"},
	Context:         {promise: "7 full answers", says: "context has every neighbour that is not retracted"},
	NoLateWrite: {
		promise: "8 no late write",
		says:    "a write that was given up reopens nothing closed later", optional: true,
	},
	Sticks: {
		promise: "9 restrictions",
		says:    "no load, repeat or recovery lifts a restriction", fault: "load",
	},
	StaleFiles:   {promise: "9 restrictions", says: "a stale file of permissions opens nothing", fault: "load"},
	StaleFolders: {promise: "9 restrictions", says: "yesterday's folder lifts nothing", fault: "reorganize"},
	Corrections:  {promise: "9 restrictions", says: "no load brings back a corrected clause", fault: "correct"},
	Titles:       {promise: "9 restrictions", says: "retracted text is no title, and doesn't match", fault: "correct"},
	Directory:    {promise: "9 restrictions", says: "SCIM's removals hold, and its renames lift nothing", fault: "scim"},
	LoadsApply: {
		promise: "9 restrictions",
		says:    "a finished load lets joiners in and leavers out", fault: "load",
	},
	RefusesLoss: {
		promise: "10 history",
		says:    "a store that went back serves nothing until released", fault: "go-back",
	},
	HoldsHold: {promise: "11 holds", says: "each held version reads back, and isn't purged", fault: "holds"},
	Receipts:  {promise: "11 holds", says: "a purge leaves no kept copy, and no text on a disk", fault: "holds"},
	KeyEnds:   {promise: "keys", says: "a key works until it is revoked, and never after"},
	KeyScope:  {promise: "keys", says: "a key has its scopes and no more"},
	KeyWrites: {promise: "keys", says: "a key's write is stored exactly if it was served", optional: true},
	InTrail:   {promise: "audit", says: "a list with no problem has every response"},
	TrailTrue: {promise: "audit", says: "the trail says what the client got"},
	TrailSurvives: {
		promise: "audit",
		says:    "a lost gateway's trail survives", optional: true,
	},
	VerifyQuiet:    {promise: "audit", says: "verify raises no false alarm", fault: "verify"},
	VerifySees:     {promise: "audit", says: "verify passes only if it saw every response", fault: "verify"},
	Explains:       {promise: "audit", says: "Explain is right, now and in the past"},
	BackupFresh:    {promise: "backup", says: "a backup is as fresh and closed as a snapshot", fault: "backup"},
	RestoreHeld:    {promise: "backup", says: "a restore shows nothing until released", fault: "restore"},
	RestoreEqual:   {promise: "backup", says: "a restore equals its backup", fault: "restore"},
	CatchesUp:      {promise: "backup", says: "catch-up closes what was closed since, and no more", fault: "catch-up"},
	RestoreTokens:  {promise: "backup", says: "a restore refuses the old cluster's tokens", fault: "restore"},
	RestoreNumbers: {promise: "backup", says: "a restore reuses no version number", fault: "restore"},
	Lists:          {promise: "API", says: "a listing is fresh, and equals its revision"},
	Changed:        {promise: "API", says: "changed is right"},
	Numbers:        {promise: "API", says: "version numbers are right"},
	Preconditions:  {promise: "API", says: "a write fails exactly when it should"},
	Replays:        {promise: "API", says: "a repeated request id gets the same answer"},
	Errors:         {promise: "API", says: "errors have the documented codes, and refusals a reason", optional: true},
	StaysUp:        {promise: "API", says: "no command, and no node with a sound disk, crashes", optional: true},
	CommandsHold:   {promise: "API", says: "of two moves at once, neither is lost", optional: true},
}

func (r Rule) String() string { return rules[r].promise + ": " + rules[r].says }
