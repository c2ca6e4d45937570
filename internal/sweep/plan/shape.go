package plan

import "slices"

// chooseShape sets layerCount, sinkRoles and freeRoleCount. With SinkRoleLimits, layers and
// a peer's sink roles share one capacity, in which a role also counts for the next batch.
func (b *batch) chooseShape() {
	b.layerCount = b.Shape.LayerCount
	sustainedRoleCount := float64(b.Shape.SinkRoleLimit)
	if len(b.SinkRoleLimits) > 0 {
		capacity := b.Shape.LayerCount + int(slices.Max(b.SinkRoleLimits))
		b.layerCount = min(b.layerCount, max(1, int(float64(capacity)*layerShare)))
		sustainedRoleCount = float64(capacity-b.layerCount) / 2
	}
	for peer := range b.usable.All() {
		if b.SinkRoleLimits == nil {
			b.sinkRoles[peer] = b.Shape.SinkRoleLimit
		} else if int(peer) < len(b.SinkRoleLimits) {
			b.sinkRoles[peer] = int(b.SinkRoleLimits[peer]) + b.Shape.LayerCount - b.layerCount
		}
	}
	for _, peer := range b.NonSinks {
		if b.usable.Contains(peer) {
			b.sinkRoles[peer] = 0
		}
	}
	for _, count := range b.sinkRoles {
		b.freeRoleCount += count
	}
	b.freeRoleCount = min(b.freeRoleCount, int(sustainedRoleCount*float64(b.usable.Count())))
}
