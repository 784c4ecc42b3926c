package topology

// Margin is the room that a zone would have left after it had lost any one more machine, and replaced that one's seats.
// Below zero, some seats would have nowhere to go. Machines that are retiring, or lost already, have no room.
func (t *Topology) Margin(zone Zone, lost func(machine string) bool) int {
	var seats, room, largest int
	for _, m := range t.Machines {
		if m.Zone != zone {
			continue
		}
		held := len(t.ShardsOn(m))
		if seats += held; m.Retiring || lost(m.Name) {
			continue
		}
		if room += max(m.Seats, held); held > 0 {
			largest = max(largest, m.Seats, held)
		}
	}
	if largest == 0 && seats > 0 { // all have yet to move, and will go to the roomiest
		for _, m := range t.Machines {
			if m.Zone == zone && !m.Retiring && !lost(m.Name) {
				largest = max(largest, m.Seats)
			}
		}
	}
	return room - largest - seats
}
