package synonym

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func lines(rules []*Rule) (all []string) {
	for _, r := range rules {
		all = append(all, Line(r))
	}
	return all
}

func TestFilesAreReadAsPeopleSaveThem(t *testing.T) {
	want := []string{"car, vehicle, motor car", "TP, third party"}
	for _, text := range []string{
		strings.Join(want, "\n"),
		"# Motor\n\ncar,vehicle,  motor\u00a0car # the usual\r\nTP,third party,tp\n",
		"Term,Synonym 1,Synonym 2\r\ncar,vehicle,motor car\r\nTP,third party,\r\n,,\r\n",
		"sep=;\r\n\"word\";\"synonyms\"\r\n\"car\";\"vehicle\";\"motor car\"\r\n\"TP\";\"\"\"third party\"\"\"\r\n",
		"\"car, vehicle, motor car\",,\nTP,\tthird party\n",
		"car\tvehicle\tmotor car\rTP\t“third party”\t\r",
	} {
		rules, err := ParseFile("f", text)
		require.NoError(t, err, text)
		require.Equal(t, want, lines(rules), text)
	}
}

func TestABadLineIsNamed(t *testing.T) {
	for line, want := range map[string]string{
		"car vehicle": "two different", "car, Car": "two different", "car = vehicle": "plain words", "car =>": "nothing follows",
		"=> car, van": "two different", "a => b => c": "plain words", `car,"van`: "no partner", "car, --": "no word", "C#, csharp": "plain words",
		`HMT,"Harlow, Mead and Thorne"`: "a cell has a comma", "HMT;Harlow, Mead and Thorne": "a cell has a comma", "洪水": "two different",
		"subsid*, heave": "plain words", "w2, form #12": "plain words", "car, a b c d e f g h i": "over 8 words", "a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q": "up to 16",
	} {
		_, err := ParseFile("f", "tv, telly => television\n"+line)
		require.ErrorContains(t, err, "f:2: ", line)
		require.ErrorContains(t, err, want, line)
	}
}

func TestEditsAreBoundedAndSafeToRepeat(t *testing.T) {
	rules, err := ParseFile("f", "licence, license\nTP => third party\ncar, vehicle\nVehicle, Car")
	require.NoError(t, err)
	list := &picketv1.SynonymList{}
	for range 2 {
		list, err = Edit(list, &picketv1.WriteSynonymsRequest{Add: rules})
		require.NoError(t, err)
		require.Equal(t, []string{"car, vehicle", "licence, license", "TP => third party"}, lines(list.Rules))
	}
	fewer, err := Edit(list, &picketv1.WriteSynonymsRequest{Remove: []string{" Third  Party", "third"}})
	require.NoError(t, err)
	require.Equal(t, []string{"TP => third party"}, lines(Without(list, fewer)))

	for len(rules) <= MaxRules+1 {
		rules = append(rules, &Rule{Words: []string{"a", fmt.Sprint(len(rules))}})
	}
	_, err = Edit(list, &picketv1.WriteSynonymsRequest{Add: rules})
	require.ErrorIs(t, err, errTooManyRules)
}
