package emulator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// pollInterval is the period at which a wait checks its condition.
const pollInterval = 10 * time.Millisecond

func (d *Directory) newAdminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, d.getStatus()) })
	mux.HandleFunc("POST /v1/start", d.handleStart)
	mux.Handle("GET /v1/report", d.requireRunning(d.handleReport))
	mux.Handle("GET /v1/truth", d.requireRunning(d.handleTruth))
	mux.Handle("PUT /v1/stalls", d.requireRunning(d.handleStalls))
	mux.Handle("DELETE /v1/stalls", d.requireRunning(d.handleStalls))
	mux.Handle("POST /v1/sweeps", d.requireRunning(d.handleSweep))
	return mux
}

func (d *Directory) requireRunning(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if status := d.getStatus(); status.Phase != PhaseRunning {
			http.Error(writer, describeStartup(status), http.StatusServiceUnavailable)
			return
		}
		next(writer, request)
	}
}

func describeStartup(status Status) string {
	return fmt.Sprintf("the emulated network is not running: %d of %d hosts have joined and %d are ready",
		status.JoinedHostCount, status.ExpectedHostCount, status.ReadyHostCount)
}

func (d *Directory) handleStart(writer http.ResponseWriter, _ *http.Request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.hosts) == 0 {
		http.Error(writer, "no host has joined", http.StatusConflict)
	} else if d.phase == PhaseJoining {
		d.assignPeers()
	}
}

func (d *Directory) handleReport(writer http.ResponseWriter, request *http.Request) {
	if d.synchronizeHosts(writer, request) {
		writeJSON(writer, d.buildReport())
	}
}

func (d *Directory) handleTruth(writer http.ResponseWriter, request *http.Request) {
	var start time.Time
	if text := request.URL.Query().Get("start"); text != "" && start.UnmarshalText([]byte(text)) != nil {
		http.Error(writer, fmt.Sprintf("start is %q, expected an RFC 3339 time", text), http.StatusBadRequest)
		return
	}
	if d.synchronizeHosts(writer, request) {
		writer.Header().Set("Content-Type", "application/jsonl")
		_ = d.buildTruth(start).Write(writer) // fails only if the client has gone
	}
}

func (d *Directory) handleStalls(writer http.ResponseWriter, request *http.Request) {
	d.mutex.Lock()
	for _, name := range request.URL.Query()["prober"] {
		if request.Method == http.MethodPut {
			d.stalledProbers[name] = struct{}{}
		} else {
			delete(d.stalledProbers, name)
		}
	}
	d.mutex.Unlock()
	d.synchronizeHosts(writer, request)
}

func (d *Directory) handleSweep(writer http.ResponseWriter, request *http.Request) {
	d.mutex.Lock()
	d.sweepNumber++
	d.mutex.Unlock()
	d.synchronizeHosts(writer, request)
}

// synchronizeHosts waits until every live host has applied the current faults and
// reported all events scheduled before the call. If it fails, it writes the response.
func (d *Directory) synchronizeHosts(writer http.ResponseWriter, request *http.Request) bool {
	d.mutex.Lock()
	d.sendFaults()
	revision := d.revision
	d.mutex.Unlock()
	err := waitUntil(request.Context(), func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return !slices.ContainsFunc(d.hosts, func(host *hostSession) bool { return host.isAlive() && host.report.Revision < revision })
	})
	if err != nil {
		http.Error(writer, "wait for the hosts: "+err.Error(), http.StatusServiceUnavailable)
	}
	return err == nil
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
	}
	return nil
}

func writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(value) // fails only if the client has gone
}
