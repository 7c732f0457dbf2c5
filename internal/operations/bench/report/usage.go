package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// HostUsage describes one host in one second. It includes the kernel and all processes.
type HostUsage struct {
	// Host is empty for the machine of a local cluster.
	Host     string `json:"host"`
	UnixTime int64  `json:"unix_time"`
	// Of CoreCount cores, BusyCores were in use, and KernelCores of those in the kernel.
	CoreCount   int     `json:"cores"`
	BusyCores   float64 `json:"busy_cores"`
	KernelCores float64 `json:"kernel_cores"`
	// Of the others, the hypervisor withheld StolenCores, and DiskWaitCores were idle while a process waited for a disk.
	StolenCores   float64 `json:"stolen_cores"`
	DiskWaitCores float64 `json:"disk_wait_cores"`
	// LoopbackPackets stay on the host. The other two exclude them.
	ReceivedPackets uint64 `json:"received_packets"`
	SentPackets     uint64 `json:"sent_packets"`
	LoopbackPackets uint64 `json:"loopback_packets"`
}

// writeHostUsage compares the hosts' means over the measured seconds.
func (r *Report) writeHostUsage(table io.Writer) {
	type mean struct {
		host                          string
		secondCount, percent, packets float64
	}
	byHost := map[string]*mean{}
	for _, u := range r.HostUsage {
		if u.UnixTime > r.Start.Unix() && u.UnixTime < r.End.Unix() && u.Host != "" {
			m := cmp.Or(byHost[u.Host], &mean{host: u.Host})
			byHost[u.Host] = m
			m.secondCount++
			m.percent += (computeRatio(100*u.BusyCores, float64(u.CoreCount)) - m.percent) / m.secondCount
			m.packets += (float64(u.ReceivedPackets+u.SentPackets) - m.packets) / m.secondCount
		}
	}
	hosts := slices.Collect(maps.Values(byHost))
	writeSpread := func(name string, getValue func(*mean) float64) {
		slices.SortFunc(hosts, func(a, b *mean) int {
			return cmp.Or(cmp.Compare(getValue(a), getValue(b)), cmp.Compare(a.host, b.host))
		})
		last := hosts[len(hosts)-1]
		fmt.Fprintf(table, "Hosts' %s, p50/p90/max: %.0f/%.0f/%.0f (%s)\n", name, getValue(hosts[len(hosts)/2]), getValue(hosts[len(hosts)*9/10]), getValue(last), last.host)
	}
	if len(hosts) > 0 {
		writeSpread("CPU use in percent", func(m *mean) float64 { return m.percent })
		writeSpread("packets a second", func(m *mean) float64 { return m.packets })
	}
}
