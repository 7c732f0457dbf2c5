package bench

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

// hostPollInterval is the sleep whose overshoot shows a stall of the host.
const hostPollInterval = 2 * time.Millisecond

// hostCounters are the kernel's totals since its start.
type hostCounters struct {
	processors      map[int64]procfs.CPUStat
	retransmissions float64
	interfaces      procfs.NetDev
}

// readHostCounters returns zero values on a system without /proc.
func readHostCounters() (counters hostCounters) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	status, _ := system.Stat()
	counters.processors = status.CPU
	process, _ := system.Self()
	counters.interfaces, _ = process.NetDev()
	network, _ := process.Snmp()
	if network.RetransSegs != nil {
		counters.retransmissions = *network.RetransSegs
	}
	return counters
}

// hostSampler records the usage of each second, and lists those in which the host stalled or lost packets.
type hostSampler struct {
	readCounters func() hostCounters
	// counters are those at the start of the second of current.
	counters     hostCounters
	current      report.Disturbance
	disturbances []report.Disturbance
	usage        []report.HostUsage
}

// startHostSampler records the disturbances of this machine under the name host, until stop is called.
func startHostSampler(host string, recorder *recorder) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		sampler := hostSampler{current: report.Disturbance{Host: host}, readCounters: readHostCounters}
		for start := time.Now(); sleep(ctx, hostPollInterval); start = time.Now() {
			interval := time.Since(start)
			sampler.recordPoll(start.Add(interval), interval)
			recorder.updateReport(func(_ *report.Report, second *report.Second) {
				second.HostStall = second.HostStall.SelectLonger(report.Stall{Host: cmp.Or(host, "local"), Duration: report.ToMilliseconds(interval)})
			})
		}
		recorder.updateReport(func(result *report.Report, _ *report.Second) {
			result.Disturbances, result.HostUsage = sampler.disturbances, sampler.usage
		})
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// recordPoll takes the interval between two polls of an idle loop, which ended at now.
func (s *hostSampler) recordPoll(now time.Time, interval time.Duration) {
	if now.Unix() != s.current.UnixTime {
		s.startSecond(now.Unix())
	}
	s.current.Stall = max(s.current.Stall, report.ToMilliseconds(interval))
}

func (s *hostSampler) startSecond(unixTime int64) {
	ended, counters := s.current, s.readCounters()
	ended.Retransmissions = int(counters.retransmissions - s.counters.retransmissions)
	for index, times := range counters.processors {
		ended.Steal = max(ended.Steal, report.Milliseconds(1000*(times.Steal-s.counters.processors[index].Steal)))
	}
	if ended.UnixTime != 0 && ended.IsSignificant() {
		s.disturbances = append(s.disturbances, ended)
	}
	if ended.UnixTime != 0 {
		s.usage = append(s.usage, counters.computeUsage(&s.counters, &ended, unixTime-ended.UnixTime))
	}
	s.counters = counters
	s.current = report.Disturbance{Host: ended.Host, UnixTime: unixTime}
}

// computeUsage returns the means of the secondCount seconds since previous, the first of which is second.
func (c *hostCounters) computeUsage(previous *hostCounters, second *report.Disturbance, secondCount int64) report.HostUsage {
	usage, divisor := report.HostUsage{Host: second.Host, UnixTime: second.UnixTime, CoreCount: len(c.processors)}, max(secondCount, 1)
	for index, times := range c.processors {
		before := previous.processors[index]
		kernelCores := (times.System + times.IRQ + times.SoftIRQ - before.System - before.IRQ - before.SoftIRQ) / float64(divisor)
		usage.KernelCores += kernelCores
		usage.BusyCores += kernelCores + (times.User+times.Nice-before.User-before.Nice)/float64(divisor)
		usage.StolenCores += (times.Steal - before.Steal) / float64(divisor)
		usage.DiskWaitCores += (times.Iowait - before.Iowait) / float64(divisor)
	}
	for name, totals := range c.interfaces {
		before := previous.interfaces[name]
		receivedCount, sentCount := (totals.RxPackets-before.RxPackets)/uint64(divisor), (totals.TxPackets-before.TxPackets)/uint64(divisor)
		if name == "lo" {
			usage.LoopbackPackets = sentCount
		} else {
			usage.ReceivedPackets, usage.SentPackets = usage.ReceivedPackets+receivedCount, usage.SentPackets+sentCount
		}
	}
	return usage
}
