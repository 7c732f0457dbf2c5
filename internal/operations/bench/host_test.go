package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

func TestHostSamplerKeepsOnlyDisturbedSeconds(t *testing.T) {
	counters := hostCounters{processors: map[int64]procfs.CPUStat{0: {Steal: 7}, 1: {Steal: 9}}, retransmissions: 100}
	sampler := hostSampler{readCounters: func() hostCounters { return counters }}
	sampler.recordPoll(time.Unix(1, 0), time.Millisecond)
	sampler.recordPoll(time.Unix(2, 0), 80*time.Millisecond)
	sampler.recordPoll(time.Unix(3, 0), time.Millisecond)
	counters = hostCounters{processors: map[int64]procfs.CPUStat{0: {Steal: 7.25}, 1: {Steal: 9.125}}, retransmissions: 103}
	sampler.recordPoll(time.Unix(4, 0), time.Millisecond)
	sampler.recordPoll(time.Unix(5, 0), time.Millisecond)
	expected := []report.Disturbance{{UnixTime: 2, Stall: 80}, {UnixTime: 3, Stall: 1, Steal: 250, Retransmissions: 3}}
	if !slices.Equal(sampler.disturbances, expected) {
		t.Errorf("the disturbances are %+v, expected %+v", sampler.disturbances, expected)
	}
}

func TestHostSamplerRecordsUsage(t *testing.T) {
	counters := hostCounters{processors: map[int64]procfs.CPUStat{0: {User: 7}, 1: {}}, interfaces: procfs.NetDev{"lo": {TxPackets: 5}, "eth0": {RxPackets: 10}}}
	sampler := hostSampler{current: report.Disturbance{Host: "a"}, readCounters: func() hostCounters { return counters }}
	sampler.recordPoll(time.Unix(1, 0), time.Millisecond)
	counters = hostCounters{
		processors: map[int64]procfs.CPUStat{0: {User: 8, Idle: 0.5, Iowait: 0.5}, 1: {System: 0.25, SoftIRQ: 0.25, Steal: 1}},
		interfaces: procfs.NetDev{"lo": {TxPackets: 9, RxPackets: 9}, "eth0": {RxPackets: 210, TxPackets: 60}},
	}
	sampler.recordPoll(time.Unix(3, 0), time.Second) // The host has stalled.
	expected := []report.HostUsage{{
		Host: "a", UnixTime: 1, CoreCount: 2, BusyCores: 0.75, KernelCores: 0.25, StolenCores: 0.5, DiskWaitCores: 0.25,
		ReceivedPackets: 100, SentPackets: 30, LoopbackPackets: 2,
	}}
	if !slices.Equal(sampler.usage, expected) {
		t.Errorf("the usage is %+v, expected %+v", sampler.usage, expected)
	}
}
