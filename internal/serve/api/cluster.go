package api

import (
	_ "embed" // openapi.yaml
	"io"
	"net/http"

	"gossipmap/internal/storage/segment"
)

//go:embed openapi.yaml
var openAPIDocument string

func getOpenAPI(w http.ResponseWriter, r *http.Request) error {
	return newDocument([]byte(openAPIDocument), "application/yaml").serve(w, r)
}

func (s *server) getHealth(w http.ResponseWriter, _ *http.Request) error {
	select {
	case <-s.Node.Done():
		return newStatusError(http.StatusServiceUnavailable, "the replica has stopped")
	default:
		return writeJSON(w, http.StatusOK, map[string]string{"status": "ok"})
	}
}

// getReadiness requires a quorum, a replica that has caught up, and a leader core that can start.
func (s *server) getReadiness(w http.ResponseWriter, r *http.Request) error {
	if err := s.Node.AwaitReadIndex(r.Context()); err != nil {
		return err
	}
	if err := s.Controller.CheckReady(); err != nil {
		return &statusError{err, http.StatusServiceUnavailable}
	}
	return s.getHealth(w, r)
}

func (s *server) getMetrics(w http.ResponseWriter, r *http.Request) error {
	s.metricsHandler.ServeHTTP(w, r)
	return nil
}

func (s *server) getNode(w http.ResponseWriter, _ *http.Request) error {
	node := s.Node.GetStatus()
	node.Disk = s.Archive.GetDiskForecast()
	return writeJSON(w, http.StatusOK, node)
}

func (s *server) getCluster(r *http.Request, _ []byte) (any, error) {
	if _, err := s.Controller.GetCluster(r.Context()); err != nil { // A follower forwards without a read index.
		return nil, err
	}
	if err := s.Node.AwaitReadIndex(r.Context()); err != nil { // A deposed leader still has its view.
		return nil, err
	}
	cluster, err := s.Controller.GetCluster(r.Context())
	if err != nil {
		return nil, err
	}
	cluster.Coordinators, cluster.Disk = s.Node.GetStatus().Members, s.Archive.GetDiskForecast()
	cluster.OptOuts, err = s.getOptOutSummary(r)
	return cluster, err
}

func (s *server) setProberDrained(r *http.Request, _ []byte) (any, error) {
	return nil, s.Controller.SetProberDrained(r.Context(), r.PathValue("name"), r.Method == http.MethodPut)
}

func (s *server) setMemberAddress(r *http.Request, body []byte) (any, error) {
	var request struct {
		Address string `json:"address"`
	}
	if err := decodeBody(body, &request); err != nil {
		return nil, err
	}
	if err := s.Access.CheckAddress(request.Address); err != nil {
		return nil, &statusError{err, http.StatusBadRequest}
	}
	return nil, s.Node.SetMemberAddress(r.Context(), r.PathValue("name"), request.Address)
}

// getBackup serves an incremental backup if the request lists the segments of a base.
func (s *server) getBackup(w http.ResponseWriter, r *http.Request) error {
	var base struct {
		Segments []segment.Segment `json:"segments"`
	}
	body, err := readBody(r, maxSegmentListBytes)
	if err == nil {
		err = decodeBody(body, &base)
	}
	if err != nil {
		return err
	}
	if err := segment.ValidateOrder(base.Segments); err != nil {
		return &statusError{err, http.StatusBadRequest}
	}
	return s.backups.run(r.Context(), func() error {
		return streamFile(w, r, "gossipmap.backup", func(output io.Writer) error { return s.Archive.Backup(r.Context(), output, base.Segments...) })
	})
}
