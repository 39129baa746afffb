package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestARepeatedGrantIsNotSaidToBeInForce(t *testing.T) {
	for relation, want := range map[string]string{"viewer": "--never-ends", "member": "--never-ends", "blocked": "already so"} {
		var out strings.Builder
		cmd := &cobra.Command{}
		cmd.SetOut(&out)
		change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Relation: relation}}}
		require.NoError(t, sayEffect(cmd, change, &picketv1.WritePermissionsResponse{Changed: []bool{false}}))
		require.Contains(t, out.String(), want)
	}
}
