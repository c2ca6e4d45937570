package simulator

// RestartHiddenPeers is that of the virtual network.
func (c *Cluster) RestartHiddenPeers() { c.network.RestartHiddenPeers() }
