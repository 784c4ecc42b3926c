// Package machine reads how hard a whole machine works. It needs nothing else of zoneproof, so a load generator can use it too.
package machine

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/procfs"
)

// Counters have risen since the machine started.
type Counters struct {
	At time.Time `json:"at"`
	// Busy, Stolen and Idle are seconds of all cores. Stolen is what a hypervisor withheld.
	Busy   float64 `json:"busy_seconds"`
	Stolen float64 `json:"stolen_seconds"`
	Idle   float64 `json:"idle_seconds"`
	// Packets were sent or received, other than on loopback. Resent counts TCP's retransmissions.
	Packets float64 `json:"packets"`
	Resent  float64 `json:"resent_packets"`
}

func read() (Counters, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return Counters{}, err
	}
	self, err := fs.Self()
	if err != nil {
		return Counters{}, err
	}
	stat, statErr := fs.Stat()
	devices, devicesErr := fs.NetDev()
	snmp, snmpErr := self.Snmp()
	if err := errors.Join(statErr, devicesErr, snmpErr); err != nil {
		return Counters{}, err
	}
	delete(devices, "lo")
	cpu, net := stat.CPUTotal, devices.Total()
	return Counters{
		At: time.Now(), Busy: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal, Idle: cpu.Idle + cpu.Iowait,
		Packets: float64(net.RxPackets + net.TxPackets), Resent: *snmp.RetransSegs,
	}, nil
}

// Serve answers with this machine's counters, as JSON.
func Serve(w http.ResponseWriter, _ *http.Request) {
	counters, err := read()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(counters) // whoever asked has left
}

// Load is what a machine did between two readings.
type Load struct {
	// Busy and Stolen are shares of its cores' time.
	Busy   float64 `json:"busy"`
	Stolen float64 `json:"stolen"`
	// Packets and Resent are for each second.
	Packets float64 `json:"packets"`
	Resent  float64 `json:"resent"`
}

// Since gives the load from an earlier reading of the same machine.
func (c Counters) Since(before Counters) Load {
	busy, stolen, seconds := c.Busy-before.Busy, c.Stolen-before.Stolen, c.At.Sub(before.At).Seconds()
	all := busy + stolen + c.Idle - before.Idle
	if all <= 0 || seconds <= 0 { // too soon, or after a reboot
		return Load{}
	}
	return Load{Busy: busy / all, Stolen: stolen / all, Packets: (c.Packets - before.Packets) / seconds, Resent: (c.Resent - before.Resent) / seconds}
}
