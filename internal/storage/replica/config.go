package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultTickInterval      = 50 * time.Millisecond
	defaultLogRetentionBytes = 512 << 20
)

// Config describes one member. The fields from ServerTLS on are optional.
type Config struct {
	Name          string
	DataDirectory string
	// ListenAddress defaults to Members[Name].
	ListenAddress string
	// Members maps each member's name to the address at which this member reaches
	// it. All members have the same names. Their addresses may differ.
	Members map[string]string

	// ServerTLS and ClientTLS are both set or both nil. ServerTLS must accept only
	// the certificates of members.
	ServerTLS, ClientTLS *tls.Config
	Logger               *slog.Logger

	// TrustDisk skips the restart rule for this start, so that a bare majority can
	// resume while the other members are unreachable. It is off because a disk
	// that was rolled back then loses acknowledged writes. Set it for one start, on
	// a disk known to be current. See journal/restart-rule.md.
	TrustDisk bool
	// TickInterval is Raft's unit of time, 50 ms by default. Heartbeats are 2 ticks
	// apart, and an election starts after 18 to 35 ticks without one.
	TickInterval time.Duration
	// LogRetentionBytes is the size of the applied log that is kept for lagging
	// members, 512 MiB by default. A member that lags further gets a full transfer.
	LogRetentionBytes uint64
	// FileSystem defaults to the operating system's.
	FileSystem vfs.FS
	// Dial defaults to a TCP dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Listen defaults to a TCP listener.
	Listen func(ctx context.Context, network, address string) (net.Listener, error)
}

func (c *Config) applyDefaults() {
	c.ListenAddress = cmp.Or(c.ListenAddress, c.Members[c.Name])
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.TickInterval = cmp.Or(c.TickInterval, defaultTickInterval)
	c.LogRetentionBytes = cmp.Or(c.LogRetentionBytes, defaultLogRetentionBytes)
	if c.FileSystem == nil {
		c.FileSystem = vfs.Default
	}
	if c.Dial == nil {
		c.Dial = new(net.Dialer).DialContext
	}
	if c.Listen == nil {
		c.Listen = new(net.ListenConfig).Listen
	}
}

func (c *Config) validate() error {
	if _, found := c.Members[c.Name]; !found {
		return fmt.Errorf("%w: name %q is not in members %q", ErrUnknownMember, c.Name, c.listNames())
	}
	for name, address := range c.Members {
		if err := validateMember(name, address); err != nil {
			return err
		}
	}
	switch {
	case c.DataDirectory == "":
		return errors.New("the data directory path is empty")
	case (c.ServerTLS == nil) != (c.ClientTLS == nil):
		return errors.New("only one of ServerTLS and ClientTLS is set")
	case c.TickInterval < 0:
		return fmt.Errorf("tick interval %s is negative", c.TickInterval)
	}
	return nil
}

func validateMember(name, address string) error {
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" || name == "" {
		return fmt.Errorf("%w: %q is not NAME=HOST:PORT", ErrInvalidMember, name+"="+address)
	}
	return nil
}

func (c *Config) listNames() memberNames { return slices.Sorted(maps.Keys(c.Members)) }

// memberNames is sorted. A member's Raft ID is its index plus 1.
type memberNames []string

// getID returns 0 for an unknown name.
func (m memberNames) getID(name string) uint64 { return uint64(slices.Index(m, name) + 1) }

// getName returns "" for ID 0.
func (m memberNames) getName(id uint64) string {
	if id == 0 {
		return ""
	}
	return m[id-1]
}
