package simulator

import "gossipmap/internal/lab/simulator/virtual"

// GetNetwork returns the virtual network on which the cluster runs.
func (c *Cluster) GetNetwork() *virtual.Network { return c.network }
