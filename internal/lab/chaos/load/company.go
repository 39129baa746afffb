package load

import (
	"fmt"
	"math"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const (
	topics = 16
	teams  = 24
	// Folders from settledFolders on are moved about and walled off. The others
	// keep their rules, as does the second half of the documents, so that there
	// is always much that no lateness can excuse the absence of.
	folders        = 48
	settledFolders = 36
)

var (
	lines = []string{"policy", "claims", "legal"}
	kinds = []struct {
		name  string
		count int
	}{{"auditor", 4}, {"manager", 8}, {"staff", 48}, {"contractor", 12}}
)

// toggle is a relationship that the load adds and removes, and the share of
// the time for which it exists.
type toggle struct {
	*picketv1.Relationship
	on float64
}

func (t toggle) draw(r *rand.Rand) *picketv1.PermissionChange {
	if r.Float64() < t.on {
		return add(t.Relationship)
	}
	return remove(t.Relationship)
}

// withEnd gives some of the grants that are added an end that comes within seconds, clears it for most, and leaves the rest silent.
func withEnd(r *rand.Rand, change *picketv1.PermissionChange) *picketv1.PermissionChange {
	if relation := change.GetAdd().GetRelation(); relation != "viewer" && relation != "member" {
		return change
	}
	grant := proto.CloneOf(change.GetAdd())
	switch n := r.IntN(10); {
	case n < 3:
		grant.Until = soon(r)
	case n < 7:
		grant.NeverEnds = true
	}
	return add(grant)
}

// addLimits lets the files, and the folders that are moved about, require a group or stop inheriting.
func (c *company) addLimits(r *rand.Rand) {
	limitsOf := func(object string) []toggle {
		group := oneOf(r, []string{c.group("division", r.IntN(2)), c.group("project", 0)})
		return []toggle{{relate(object, "requires", group), 0.1}, {relate(object, "inherit", "false"), 0.1}}
	}
	for n := settledFolders; n < folders; n++ {
		c.toggles = append(c.toggles, limitsOf(c.folder(n))...)
	}
	for _, f := range c.files {
		f.toggles = append(f.toggles, limitsOf("doc:"+f.id)...)
	}
}

// file is a document of the company, whose versions all lie near one centre.
type file struct {
	id      string
	centre  []float32
	readers []string // users who often have a grant or a wall on it
	toggles []toggle
}

// company is the people, folders and files of a run. It never changes once made.
type company struct {
	prefix   string // starts every name, so that runs can share a cluster
	users    []string
	restless []string // users whose level and suspension change
	files    []*file
	backbone []*picketv1.PermissionChange // written once
	toggles  []toggle                     // of groups and folders
}

func newCompany(r *rand.Rand, prefix string, documents, dimensions int) *company {
	c := &company{prefix: prefix}
	c.addGroups(r)
	c.addUsers(r)
	c.addFolders(r)
	c.addFiles(r, documents, dimensions)
	return c
}

func (c *company) name(kind string, n int) string  { return fmt.Sprintf("%s-%s-%d", c.prefix, kind, n) }
func (c *company) group(kind string, n int) string { return "group:" + c.name(kind, n) }
func (c *company) folder(n int) string             { return "folder:" + c.name("folder", n) }
func (c *company) anyTeam(r *rand.Rand) string     { return c.group("team", r.IntN(teams)) }

func (c *company) fix(object, relation, subject string) {
	c.backbone = append(c.backbone, add(relate(object, relation, subject)))
}

func (c *company) vary(object, relation, subject string, on float64) {
	c.toggles = append(c.toggles, toggle{relate(object, relation, subject), on})
}

// addGroups nests teams in departments in divisions. Beside them is a ring of
// project groups, which is a cycle whenever all of its links exist.
func (c *company) addGroups(r *rand.Rand) {
	const ring = 4
	for team := range teams {
		c.fix(c.group("department", team/3), "member", c.group("team", team))
		c.fix(c.group("division", team/12), "member", c.group("department", team/3))
		c.vary(c.group("project", r.IntN(ring)), "member", c.group("team", team), 0.2)
	}
	for project := range ring {
		c.vary(c.group("project", (project+1)%ring), "member", c.group("project", project), 0.8)
		c.vary(c.folder(r.IntN(folders-1)+1), "viewer", c.group("project", project), 0.7)
	}
}

func (c *company) addUsers(r *rand.Rand) {
	for _, kind := range kinds {
		for n := range kind.count {
			user := c.name(kind.name, n)
			c.users = append(c.users, user)
			if n%4 == 0 {
				c.restless = append(c.restless, user)
			}
			level := r.Uint32N(3)
			switch kind.name {
			case "auditor":
				level = 3
				c.fix(c.group("audit", 0), "member", "user:"+user)
			case "manager":
				for range 4 {
					c.fix(c.anyTeam(r), "member", "user:"+user)
				}
			case "staff":
				c.fix(c.anyTeam(r), "member", "user:"+user)
				c.vary(c.anyTeam(r), "member", "user:"+user, 0.5)
			}
			c.backbone = append(c.backbone, setLevel("user:"+user, level))
		}
	}
}

func (c *company) addFolders(r *rand.Rand) {
	c.fix(c.folder(0), "viewer", c.group("audit", 0))
	for n := 1; n < folders; n++ {
		c.fix(c.folder(n), "parent", c.folder((n-1)/3))
		switch {
		case n >= settledFolders:
			c.vary(c.folder(n), "viewer", c.group("division", n%2), 0.5)
			c.vary(c.folder(n), "blocked", c.anyTeam(r), 0.3)
		case n > 12:
			c.fix(c.folder(n), "viewer", c.group("team", n%teams))
		case n > 3:
			c.fix(c.folder(n), "viewer", c.group("department", n%(teams/3)))
		}
	}
}

func (c *company) addFiles(r *rand.Rand, documents, dimensions int) {
	centres := make([][]float32, topics)
	for i := range centres {
		centres[i] = near(r, make([]float32, dimensions), 16)
	}
	contractors := kinds[len(kinds)-1].count
	for n := range documents {
		f := &file{id: c.name("doc", n), centre: near(r, oneOf(r, centres), 12)}
		f.readers = []string{oneOf(r, c.users[:len(c.users)-contractors]), c.name("auditor", r.IntN(4))}
		if n < 4 || r.IntN(documents) < 3*contractors {
			f.readers[0] = c.name("contractor", r.IntN(contractors))
		}
		doc := "doc:" + f.id
		f.toggles = []toggle{
			{relate(doc, "viewer", "user:"+f.readers[0]), 0.7},
			{relate(doc, "viewer", c.anyTeam(r)), 0.3},
			{relate(doc, "blocked", "user:"+f.readers[1]), 0.15},
			{relate(doc, "blocked", c.group("department", r.IntN(teams/3))), 0.1},
		}
		c.files = append(c.files, f)
	}
}

// hotFile picks from the first half of the files, the first few most often.
func (c *company) hotFile(r *rand.Rand) *file { return skewed(r, c.files[:len(c.files)/2]) }

func oneOf[T any](r *rand.Rand, items []T) T { return items[r.IntN(len(items))] }

// skewed picks item i with a chance of about 1/(i+1), as Zipf's law does.
func skewed[T any](r *rand.Rand, items []T) T {
	return items[min(len(items), int(math.Pow(float64(len(items)+1), r.Float64())))-1]
}

// near returns a vector close to centre. Whole numbers keep the record small.
func near(r *rand.Rand, centre []float32, spread float64) []float32 {
	v := make([]float32, len(centre))
	for i := range v {
		v[i] = centre[i] + float32(math.Round(r.NormFloat64()*spread))
	}
	return v
}

func relate(object, relation, subject string) *picketv1.Relationship {
	return &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}
}

func add(r *picketv1.Relationship) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}
}

func remove(r *picketv1.Relationship) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: r}}
}

func setLevel(object string, level uint32) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: object, Level: &level}}}
}

func suspend(user string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: "user:" + user}}
}

func resume(user string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Resume{Resume: "user:" + user}}
}
