// Package client is the Go client of the coordinators' HTTP API. It fails over
// between coordinators and verifies the checksum of every download.
package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"gossipmap/internal/platform/security"
	"gossipmap/snapshot"
)

const (
	// Latest refers to the snapshot with the highest number.
	Latest uint64 = 0
	// DefaultTimeout is the default of Config.Timeout. It exceeds the time after
	// which a coordinator without a quorum answers 503.
	DefaultTimeout = 10 * time.Second

	// computationTimeout replaces Config.Timeout for a request that can be queued
	// or computed for a long time.
	computationTimeout = 5 * time.Minute
	// trendTimeout allows for a year of full-size maps on a quarter of a coordinator's cores.
	trendTimeout       = time.Hour
	dialTimeout        = 3 * time.Second
	maxIdleConnections = 16
)

// Config describes how to reach a cluster.
type Config struct {
	// URLs are the coordinators' API addresses. HOST:PORT means https if TLS is
	// set, and http otherwise.
	URLs []string
	// Token is the bearer token. It is never sent in plaintext outside loopback, or if TLS is set.
	Token string
	// TLS is nil to use the system's certificate authorities.
	TLS *tls.Config
	// Timeout is how long a coordinator may be silent before the next is tried.
	// Zero selects DefaultTimeout.
	Timeout time.Duration
	// HandleWithdrawal is called, before a method returns, for each response about a withdrawn
	// snapshot. Nil logs a warning with slog's default logger.
	HandleWithdrawal func(number uint64, withdrawal snapshot.Withdrawal)
	// HandleWarning is called, before a method returns, if no coordinator can confirm whether
	// a snapshot is withdrawn, and by RetryDuringOutage. Nil logs the message with slog's default logger.
	HandleWarning func(message string)
}

// Client is safe for concurrent use. Each call tries every coordinator at most
// once, starting with the one that answered last.
type Client struct {
	urls             []string
	token            string
	timeout          time.Duration
	transport        *http.Transport
	handleWithdrawal func(uint64, snapshot.Withdrawal)
	handleWarning    func(string)
	preferredIndex   atomic.Int64
	// withdrawalReasons maps the decimal number of each snapshot that a response has shown withdrawn to its reason.
	withdrawalReasons sync.Map
}

// New validates config. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no coordinator URL is configured")
	}
	if config.Timeout < 0 {
		return nil, fmt.Errorf("timeout %s is negative", config.Timeout)
	}
	c := &Client{
		token:            config.Token,
		handleWithdrawal: config.HandleWithdrawal,
		handleWarning:    config.HandleWarning,
		timeout:          cmp.Or(config.Timeout, DefaultTimeout),
		transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSClientConfig:     config.TLS,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     time.Minute,
		},
	}
	if c.handleWarning == nil {
		c.handleWarning = func(message string) { slog.Warn(message) }
	}
	for _, address := range config.URLs {
		baseURL, err := normalizeURL(address, config)
		if err != nil {
			return nil, err
		}
		c.urls = append(c.urls, baseURL)
	}
	return c, nil
}

func normalizeURL(address string, config Config) (string, error) {
	if !strings.Contains(address, "://") {
		scheme := "http://"
		if config.TLS != nil {
			scheme = "https://"
		}
		address = scheme + address
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return "", fmt.Errorf("coordinator URL %q is not HOST:PORT or an http or https URL", address)
	}
	if parsed.Scheme == "http" && config.Token != "" && (config.TLS != nil || !security.IsLoopbackHost(parsed.Hostname())) {
		return "", fmt.Errorf("coordinator URL %q would send the token in plaintext: use https", address)
	}
	return strings.TrimRight(address, "/"), nil
}

// Close releases idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }
