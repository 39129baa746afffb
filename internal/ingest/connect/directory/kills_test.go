package directory

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect"
)

// allowedBy judges as a file server does. The file "A-B" allows the group A, and denies B.
func allowedBy(r *reading) map[[2]string]bool {
	allowed := map[[2]string]bool{}
	for _, a := range r.accounts {
		token := map[string]bool{a.principal: true}
		for range r.links {
			for _, l := range r.links {
				token[l.group] = token[l.group] || token[l.member]
			}
		}
		for _, file := range killFiles() {
			allowed[[2]string{a.name, file}] = !a.isDisabled && token[sid(file[:1])] && !token[sid(file[2:])]
		}
	}
	return allowed
}

const killGroups = "abcd"

func killFiles() (files []string) {
	for _, allow := range killGroups {
		for _, deny := range killGroups + "z" {
			files = append(files, fmt.Sprintf("%c-%c", allow, deny))
		}
	}
	return files
}

// Between any two writes, nobody reads what both the last state and the directory refuse them. After a whole pass the
// two agree, however many were killed before it.
func TestAPassMayBeKilledAtAnyWrite(t *testing.T) {
	names := []string{"ana", "ben", "cleo", "dee", "eve"}
	for seed := range uint64(10) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSite(t)
		group := func() string { return string(killGroups[random.IntN(len(killGroups))]) }
		for i, name := range names[:3] {
			s.addAccount(fmt.Sprint(i), name)
		}
		for _, file := range killFiles() {
			s.share(file, sid(file[:1]), sid(file[2:]))
		}
		served := func() map[[2]string]bool {
			rules, reads := s.store.Rules(), map[[2]string]bool{}
			for _, name := range names {
				for _, file := range killFiles() {
					reads[[2]string{name, file}] = rules.Reads("user:"+name, "doc:"+file, time.Now().UnixMicro())
				}
			}
			return reads
		}
		for night := range 20 {
			for range 1 + random.IntN(6) {
				i := random.IntN(len(s.directory.accounts))
				switch a := &s.directory.accounts[i]; random.IntN(8) {
				case 0:
					a.isDisabled = !a.isDisabled && random.IntN(2) == 0
				case 1: // a rename, or a swap
					j := random.IntN(len(names))
					names[i], names[j] = names[j], names[i]
					for k := range s.directory.accounts {
						s.directory.accounts[k].name = names[k]
					}
				case 2, 3:
					s.setMember(group(), group(), random.IntN(3) == 0)
				default:
					s.setMember(group(), fmt.Sprint(i), random.IntN(2) == 0)
				}
			}
			before, allowed, writesLeft := served(), allowedBy(&s.directory), random.IntN(20)
			s.beforeWrite = func() error {
				for pair, isServed := range served() {
					require.False(t, isServed && !before[pair] && !allowed[pair], "seed %d, night %d: %v", seed, night, pair)
				}
				if writesLeft--; writesLeft < 0 {
					return errKilled
				}
				return nil
			}
			if _, err := s.tryPass(random.IntN(3) == 0); err != nil {
				require.ErrorIs(t, err, errKilled)
				s.restart()
				continue
			}
			for pair, isServed := range served() {
				require.Equal(t, allowed[pair], isServed, "seed %d, night %d: %v", seed, night, pair)
			}
			require.Equal(t, []connect.Membership{{Group: connect.Lease("staff"), Member: connect.Principal(testDomain)}}, s.source.Leased())
		}
	}
}
