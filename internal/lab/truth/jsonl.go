package truth

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"gossipmap/snapshot"
)

type peerRow struct {
	ID       string         `json:"id"`
	Region   string         `json:"region"`
	Kind     Kind           `json:"kind"`
	Joined   *snapshot.Time `json:"joined,omitempty"`
	Left     *snapshot.Time `json:"left,omitempty"`
	Delisted *snapshot.Time `json:"delisted,omitempty"`
	Aliases  []string       `json:"aliases,omitempty"`
	Rules    Rules          `json:"rules,omitzero"`
	Outages  []outageRow    `json:"outages,omitempty"`
}

type outageRow struct {
	Start *snapshot.Time `json:"start"`
	End   *snapshot.Time `json:"end"`
}

type linkRow struct {
	A       string         `json:"a"`
	B       string         `json:"b"`
	DelayMs float64        `json:"delay_ms"`
	IsSlow  bool           `json:"slow,omitempty"`
	Up      *snapshot.Time `json:"up"`
	Down    *snapshot.Time `json:"down"`
}

type rowHeader struct {
	Type string `json:"type"`
}

// Write encodes t as truth.jsonl: one row for each peer, then one for each link.
func (t *Truth) Write(writer io.Writer) error {
	buffered := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffered)
	for _, peer := range t.Peers {
		var outages []outageRow
		for _, outage := range peer.Outages {
			outages = append(outages, outageRow{encodeTime(outage.Start), encodeTime(outage.End)})
		}
		row := struct {
			rowHeader
			peerRow
		}{rowHeader{"peer"}, peerRow{
			peer.ID, peer.Region, peer.Kind, encodeTime(peer.Joined), encodeTime(peer.Left), encodeTime(peer.Delisted), peer.Aliases, peer.Rules, outages,
		}}
		if err := encoder.Encode(row); err != nil {
			return err
		}
	}
	for _, link := range t.Links {
		row := struct {
			rowHeader
			linkRow
		}{rowHeader{"link"}, linkRow{link.A, link.B, link.DelayMs, link.IsSlow, encodeTime(link.Up), encodeTime(link.Down)}}
		if err := encoder.Encode(row); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// ReadFile decodes the truth.jsonl file at path.
func ReadFile(path string) (*Truth, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	truth, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return truth, nil
}

// Read decodes truth.jsonl. A line is limited to 64 KiB.
func Read(reader io.Reader) (*Truth, error) {
	truth := &Truth{}
	scanner := bufio.NewScanner(reader)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			if err := truth.appendRow(line); err != nil {
				return nil, fmt.Errorf("truth line %d: %w", lineNumber, err)
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("truth line %d: %w", lineNumber, err)
	}
	if len(truth.Peers) == 0 {
		return nil, errors.New("the truth contains no peer row")
	}
	return truth, nil
}

func (t *Truth) appendRow(line []byte) error {
	var row struct {
		rowHeader
		peerRow
		linkRow
	}
	if err := json.Unmarshal(line, &row); err != nil {
		return err
	}
	switch row.Type {
	case "peer":
		if row.ID == "" || !slices.Contains([]Kind{KindNormal, KindUnreachable, KindSilent}, row.Kind) {
			return fmt.Errorf("peer has id %q and kind %q; expected an id and normal, unreachable or silent", row.ID, row.Kind)
		}
		var outages []Outage
		for _, outage := range row.Outages {
			outages = append(outages, Outage{decodeTime(outage.Start), decodeTime(outage.End)})
		}
		t.Peers = append(t.Peers, Peer{
			row.ID, row.Region, row.Kind, decodeTime(row.Joined), decodeTime(row.Left), decodeTime(row.Delisted), row.Aliases, row.Rules, outages,
		})
	case "link":
		if row.A == "" || row.B == "" || row.Up == nil {
			return fmt.Errorf("link has a %q, b %q and up %v; all three are required", row.A, row.B, row.Up)
		}
		t.Links = append(t.Links, Link{row.A, row.B, row.DelayMs, row.IsSlow, decodeTime(row.Up), decodeTime(row.Down)})
	default:
		return fmt.Errorf("type is %q; expected peer or link", row.Type)
	}
	return nil
}

func encodeTime(at time.Time) *snapshot.Time {
	if at.IsZero() {
		return nil
	}
	return new(snapshot.NewTime(at))
}

func decodeTime(at *snapshot.Time) time.Time {
	if at == nil {
		return time.Time{}
	}
	return at.Time()
}
