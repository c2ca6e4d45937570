package emulator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/truth"
)

// listing is an encoded gossip.Directory.
type listing struct {
	peerIndexes []int32
	document    []byte
	entityTag   string
}

func (d *Directory) newPublicHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", d.requireRunning(func(writer http.ResponseWriter, request *http.Request) {
		current := d.getListing()
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("ETag", current.entityTag)
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(current.document))
	}))
	return mux
}

// getListing lists the peers that were reachable network.DirectoryLag ago.
func (d *Directory) getListing() listing {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	at := max(time.Since(d.startedAt)-network.DirectoryLag, 0)
	indexes := make([]int32, 0, len(d.listing.peerIndexes))
	for _, peer := range d.network.Peers {
		if peer.Kind != truth.KindUnreachable && peer.Joined <= at && at < min(peer.Left, d.getHost(peer.Index).failedAt) {
			indexes = append(indexes, peer.Index)
		}
	}
	if d.listing.document == nil || !slices.Equal(indexes, d.listing.peerIndexes) {
		d.listing = d.encodeListing(indexes)
	}
	return d.listing
}

func (d *Directory) encodeListing(peerIndexes []int32) listing {
	entries := make([]gossip.DirectoryEntry, 0, len(peerIndexes))
	for _, index := range peerIndexes {
		peer := &d.network.Peers[index]
		entries = append(entries, gossip.DirectoryEntry{ID: peer.ID, Address: d.getHost(index).join.ProberAddress, Region: peer.Region.String()})
	}
	slices.SortFunc(entries, func(a, b gossip.DirectoryEntry) int { return cmp.Compare(a.ID, b.ID) })
	document, _ := json.Marshal(gossip.Directory{Peers: entries}) // strings always encode
	checksum := sha256.Sum256(document)
	return listing{peerIndexes: peerIndexes, document: document, entityTag: fmt.Sprintf(`"%x"`, checksum[:16])}
}
