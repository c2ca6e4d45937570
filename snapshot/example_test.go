package snapshot_test

import (
	"fmt"

	"gossipmap/snapshot"
)

func ExampleDecode() {
	published, err := snapshot.Decode([]byte(`{
		"format_version": 1, "number": 7, "quality": {"grade": "good", "reasons": []},
		"peers": [
			{"id": "a", "status": "measured", "rules": {"flood_limit": 10, "replace_bump_percent": 10}},
			{"id": "b", "status": "measured", "rules": {"flood_limit": 8, "replace_bump_percent": 25}}],
		"links": [{"a": "a", "b": "b", "delay_ms": {"estimate": 41.2, "lower": 37, "upper": 45.1}}]}`))
	if err != nil {
		fmt.Println(err)
		return
	}
	rules := make(map[string]snapshot.PeerRules)
	for _, peer := range published.Peers {
		rules[peer.ID] = peer.Rules
	}
	fmt.Printf("snapshot %d is %s\n", published.Number, published.Quality.Grade)
	for _, link := range published.Links {
		fmt.Printf("%s-%s: %g ms, %d messages a second\n", link.A, link.B, link.Delay.Estimate, min(rules[link.A].FloodLimit, rules[link.B].FloodLimit))
	}
	// Output:
	// snapshot 7 is good
	// a-b: 41.2 ms, 8 messages a second
}
