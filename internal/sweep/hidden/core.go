package hidden

import "slices"

const (
	// A link of the core has corePartnerCount partners that joined the core before it.
	corePartnerCount = 3
	// maxCoreStartCount limits the links from which a core is grown.
	maxCoreStartCount = 6
)

// markCore sets isCore of links. The core grows from three mutual partners.
//
// Two hidden peers often have two neighbors in common. Their other neighbors then have many partners, but only those two in the other's core.
func (w *workspace) markCore(links []link) {
	defer w.numberLinks(links)()
	var best []bool
	bestCount := corePartnerCount
	for first := 0; first < min(len(links), maxCoreStartCount) && 2*bestCount <= len(links)+corePartnerCount; first++ {
		if isMember, count := w.growCore(links, first); count > bestCount {
			best, bestCount = isMember, count
		}
	}
	for index := range links {
		links[index].isCore = best != nil && best[index]
	}
}

// growCore returns the members of the core that starts with links[first], and their number.
func (w *workspace) growCore(links []link, first int) (isMember []bool, count int) {
	isMember = make([]bool, len(links))
	isMember[first], count = true, 1
	countMembers := func(l *link) (memberCount int) {
		for _, partner := range l.partners.listPeers() {
			if number := w.linkNumbers[partner]; number != 0 && isMember[number-1] {
				memberCount++
			}
		}
		return memberCount
	}
	for ; count < corePartnerCount; count++ { // the start prefers links with many partners
		best := -1
		for index := range links {
			if !isMember[index] && countMembers(&links[index]) == count && (best < 0 || links[index].countPartners() > links[best].countPartners()) {
				best = index
			}
		}
		if best < 0 {
			return nil, 0
		}
		isMember[best] = true
	}
	for oldCount := 0; count > oldCount && slices.Contains(isMember, false); {
		oldCount = count
		for index := range links {
			if !isMember[index] && countMembers(&links[index]) >= corePartnerCount {
				isMember[index], count = true, count+1
			}
		}
	}
	return isMember, count
}

func (s *star) countCoreLinks() int {
	return len(selectPointers(s.links, func(l *link) bool { return l.isCore }))
}
