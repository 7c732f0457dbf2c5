package main

import (
	"fmt"
	"log"
	"slices"
	"time"
)

const (
	pollInterval = 100 * time.Millisecond
	// leaseDuration is how long the membership lists a dead node.
	leaseDuration = 5 * time.Second
	// recoveryTimeout also serves as the drain timeout.
	recoveryTimeout = 30 * time.Minute
)

// scenarios inject faults. Dead nodes stay dead until a return or a restart.
var scenarios = map[string]func(*fleet){
	"crash":  func(f *fleet) { f.killNodes(f.shuffleNodes()[:1], true) },
	"cutoff": func(f *fleet) { f.killNodes(f.shuffleNodes()[:1], false) },
	"rack":   func(f *fleet) { f.killNodes(f.selectRack(), false) },
	// One node in a hundred loses power at the same instant.
	"simultaneous": func(f *fleet) { f.killNodes(f.selectPercent(), false) },
	// The same number crashes one after another, during each other's repair.
	"clustered": func(f *fleet) {
		for _, m := range f.selectPercent() {
			f.killNodes([]*member{m}, true)
			f.runFor(250 * time.Millisecond / time.Duration(f.timeScale))
		}
	},
	// The dead nodes start again, and have -restart-interval to take load.
	"return": func(f *fleet) {
		f.startDeadNodes()
		f.observeFor(f.restartInterval)
	},
	"restart":      func(f *fleet) { f.restartNodes(f.shuffleNodes()[:1]) },
	"restart-rack": func(f *fleet) { f.restartNodes(f.selectRack()) },
	"restart-fleet": func(f *fleet) {
		for index := range f.rackCount {
			f.restartNodes(f.listRackNodes(fmt.Sprint("rack-", index)))
			f.observeFor(f.restartInterval)
			log.Printf("rack-%d restarted after %v: %s", index, (f.now-f.measurement.startedAt)*time.Duration(f.timeScale), f.describeLoad())
		}
	},
}

func (f *fleet) listNodes() []*member {
	return slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m.isDead || m.host == nil })
}

func (f *fleet) shuffleNodes() []*member {
	nodes := f.listNodes()
	f.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (f *fleet) selectPercent() []*member {
	nodes := f.shuffleNodes()
	return nodes[:(len(nodes)+99)/100]
}

func (f *fleet) selectRack() []*member { return f.listRackNodes(f.shuffleNodes()[0].Rack) }

func (f *fleet) listRackNodes(rack string) []*member {
	return slices.DeleteFunc(f.listNodes(), func(m *member) bool { return m.Rack != rack })
}

func (f *fleet) killNodes(nodes []*member, refusesConnections bool) {
	for _, m := range nodes {
		m.isDead, f.endpoints[m.ID-1].refusesConnections = true, refusesConnections
		m.machine, m.host = nil, nil
		if refusesConnections { // its peers see a reset and redial
			f.visitMembers(func(peer *member) {
				peer.completeLater(func(now time.Duration) { peer.machine.HandleRefused(now, m.ID) })
			})
		}
	}
	for key, record := range f.records {
		if slices.ContainsFunc(nodes, func(m *member) bool { return record.HasMember(m.ID) }) {
			f.measurement.failedAt[sessionEpoch{key, record.Epoch}] = f.now
		}
	}
	f.measurement.bounds = f.computeRepairBounds()
}

// restartNodes drains nodes together, and starts them again when all have finished.
func (f *fleet) restartNodes(nodes []*member) {
	for _, m := range nodes {
		m.isDraining, m.flushAt = true, f.now
		m.host.Drain(f.now, recoveryTimeout)
	}
	f.waitUntil(func() bool { return !slices.ContainsFunc(nodes, func(m *member) bool { return !m.host.IsDrained() }) })
	f.killNodes(nodes, true)
	f.startDeadNodes()
}

func (f *fleet) startDeadNodes() {
	for _, m := range f.members {
		if m.isDead && !m.isReplaced {
			m.isReplaced, f.endpoints[m.ID-1].refusesConnections = true, true
			f.startNode(m.Name, m.Rack)
		}
	}
	f.publishMembers()
}

func (f *fleet) observeFor(duration time.Duration) {
	end := f.now + duration
	f.waitUntil(func() bool { return f.now >= end })
}

// waitUntil updates the nodes' statistics before each call of isDone.
func (f *fleet) waitUntil(isDone func() bool) {
	for start := f.now; f.now-start < recoveryTimeout; {
		if f.runFor(pollInterval); f.now-start == leaseDuration {
			f.publishMembers()
		}
		if f.collectStats(); isDone() {
			return
		}
	}
}

func (f *fleet) runScenario(name string) *measurement {
	result := f.startMeasurement()
	scenarios[name](f)
	f.waitUntil(func() bool {
		for failed := range result.failedAt {
			if f.records[failed.key].Epoch == failed.epoch {
				return false
			}
		}
		return result.repairingCount == 0
	})
	f.finishMeasurement()
	return result
}
