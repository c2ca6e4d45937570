package emulator

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"gossipmap/internal/lab/network"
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
		if peer.IsReachable(at) && at < d.getHost(peer.Index).failedAt {
			indexes = append(indexes, peer.Index)
		}
	}
	if d.listing.document == nil || !slices.Equal(indexes, d.listing.peerIndexes) {
		d.listing = d.encodeListing(at, indexes)
	}
	return d.listing
}

func (d *Directory) encodeListing(at time.Duration, peerIndexes []int32) listing {
	directory := d.network.BuildDirectory(at, func(index int32, id string) string {
		listedHost := d.getHost(index)
		if int(index) < len(d.network.Peers) && d.network.Peers[index].Alias == id {
			listedHost = d.getAliasHost(id)
		}
		if at >= min(listedHost.failedAt, d.getHost(index).failedAt) {
			return ""
		}
		return listedHost.join.ProberAddress
	})
	document, _ := json.Marshal(directory) // strings always encode
	checksum := sha256.Sum256(document)
	return listing{peerIndexes: peerIndexes, document: document, entityTag: fmt.Sprintf(`"%x"`, checksum[:16])}
}
