package reshard

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"larkmoor.example/picket/internal/operator"
)

// List prints each shard's share of the partitions, now and after any move that is under way.
func List(ctx context.Context, s *operator.Session, out io.Writer) error {
	placed, err := s.ReadPlacement(ctx)
	if err != nil {
		return err
	}
	config, now, next := s.Cluster.Config(), Count(placed.Placement.Owner), Count(placed.Placement.Next)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tPARTITIONS\tREPLICAS")
	for _, shard := range config.Shards() {
		share := fmt.Sprint(now[shard])
		if len(next) > 0 && next[shard] != now[shard] {
			share += fmt.Sprint(", moving to ", next[shard])
		}
		var addrs []string
		for _, node := range config.Shard(shard) {
			if node.Copy {
				addrs = append(addrs, node.Addr+"(copy)")
			} else {
				addrs = append(addrs, node.Addr)
			}
		}
		fmt.Fprintf(table, "%d\t%s\t%s\n", shard, share, strings.Join(addrs, " "))
	}
	return table.Flush()
}
