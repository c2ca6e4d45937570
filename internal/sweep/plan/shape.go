package plan

// With Constraints.SinkRoleLimits, a batch's layers and a peer's sink roles share the capacity
// of one flood window. A role counts until its replacement can no longer occur.
const (
	// ownRoleBatchCount is the usual number of batches for which a role counts.
	ownRoleBatchCount = 2
	// copiedRoleBatchCount replaces it if unstaged peers copy roles, because their hits are not seen.
	copiedRoleBatchCount = 3
	// minRoleShare is the share of the useful sink roles below which a batch gives up a layer.
	minRoleShare = 0.75
	// After discovery, a copied exclusive batch trades a layer for a role if the others can hold minRoleGain times the sinks.
	minRoleGain = 1.3
)

// chooseShape returns the number of layers, and the mean number of sink roles of a peer that
// the following batches can sustain. sinkShare is the share of the peers that a layer can use
// as sinks.
func (r *Request) chooseShape(sinkShare float64) (layerCount int, meanRoleCount float64, maxRoleCount int) {
	freeCapacity := r.Shape.LayerCount + r.Shape.SinkRoleLimit
	capacity := float64(max(r.Budget-1, freeCapacity))
	switch {
	case r.SinkRoleLimits == nil:
		return r.Shape.LayerCount, float64(r.Shape.SinkRoleLimit), r.Shape.SinkRoleLimit
	case !r.IsExclusive || float64(freeCapacity) < capacity: // the busiest peer's roles count for all
		roleCount := min(freeCapacity/2, max(1, int(capacity*sinkShare/(1+copiedRoleBatchCount*sinkShare))))
		if r.IsExclusive && !r.IsDiscovery && float64(freeCapacity-roleCount-1)*sinkShare > minRoleGain*float64(roleCount) {
			roleCount++
		}
		return min(r.Shape.LayerCount, freeCapacity-roleCount), float64(roleCount), roleCount
	default:
		share := min(maxLayerShare, max(minLayerShare, 1/(1+ownRoleBatchCount*sinkShare)))
		if !r.IsDiscovery {
			share = min(share, maxProofLayerShare)
		}
		layerCount = max(1, min(2*r.Shape.LayerCount, int(min(capacity-1, capacity*share+0.5))))
		meanRoleCount = (capacity - float64(layerCount)) / ownRoleBatchCount
		return layerCount, meanRoleCount, int(meanRoleCount) + 1
	}
}

// assignSinkRoles sets layerCount, sinkRoles and freeRoleCount.
func (b *batch) assignSinkRoles(sinkShare float64) {
	layerCount, meanRoleCount, maxRoleCount := b.chooseShape(sinkShare)
	if b.SinkRoleCap > 0 {
		maxRoleCount = min(maxRoleCount, b.SinkRoleCap)
	}
	b.applyShape(layerCount, meanRoleCount, maxRoleCount)
	// The backlog can leave most peers without a role. One layer fewer gives each of them one.
	usefulCount := min(meanRoleCount, float64(layerCount-1)*sinkShare) * float64(b.usable.Count())
	if b.SinkRoleLimits != nil && float64(b.freeRoleCount) < minRoleShare*usefulCount {
		b.applyShape(layerCount-1, meanRoleCount, maxRoleCount)
	}
}

func (b *batch) applyShape(layerCount int, meanRoleCount float64, maxRoleCount int) {
	b.layerCount, b.freeRoleCount = min(layerCount, b.Shape.LayerCount), 0
	for peer := range b.usable.All() {
		if b.SinkRoleLimits == nil {
			b.sinkRoles[peer] = maxRoleCount
		} else if int(peer) < len(b.SinkRoleLimits) {
			b.sinkRoles[peer] = min(maxRoleCount, int(b.SinkRoleLimits[peer])+b.Shape.LayerCount-layerCount)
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
	b.freeRoleCount = min(b.freeRoleCount, int(meanRoleCount*float64(b.usable.Count())))
}
