package simulator

// SetHiddenPoolCapacity is that of the virtual network.
func (c *Cluster) SetHiddenPoolCapacity(messageCount int) {
	c.network.SetHiddenPoolCapacity(messageCount)
}
