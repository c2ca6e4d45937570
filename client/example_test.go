package client_test

import (
	"context"
	"fmt"
	"log"

	"gossipmap/client"
	"gossipmap/snapshot"
)

// This program maps the network and reads the result.
func Example() {
	ctx := context.Background()
	cluster, err := client.New(client.Config{URLs: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	sweep, err := cluster.StartSweep(ctx, client.SweepRequest{})
	if err == nil {
		sweep, err = cluster.FollowSweep(ctx, sweep.ID, nil)
	}
	if err != nil || sweep.Outcome != client.OutcomePublished {
		log.Fatalf("no map: error %v, reason %q", err, sweep.Reason)
	}
	document, err := cluster.DownloadSnapshot(ctx, sweep.Snapshot)
	if err != nil {
		log.Fatal(err)
	}
	published, err := snapshot.Decode(document)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(published.Links), "links, grade", published.Quality.Grade)
}

func ExampleClient_GetWhatIf() {
	cluster, err := client.New(client.Config{
		URLs: []string{"127.0.0.1:7400"},
		HandleWithdrawal: func(number uint64, withdrawal snapshot.Withdrawal) {
			log.Fatalf("snapshot %d is withdrawn: %s", number, withdrawal.Reason)
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	removed := client.Selection{Attributes: []string{"region=europe"}}
	result, err := cluster.GetWhatIf(context.Background(), client.Latest, removed, client.AnalysisOptions{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(result.DisconnectedPeers), "measured peers are disconnected")
}
