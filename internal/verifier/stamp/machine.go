package stamp

import "time"

// A Machine has the clocks, timers and UDP ports that nodes measure with.
type Machine interface {
	// Clock and Listen are as SystemClock and Listen.
	Clock() Clock
	Listen(address string, devices, offset int, host Host) (*Port, error)
	NewTimer() (Timer, error)
}

// A Timer is as an Alarm.
type Timer interface {
	Set(after time.Duration)
	Run(ring func())
	Close() error
}

// Default is the kernel. Only package stamptest replaces it, before a test in fake time starts any node.
var Default Machine = kernel{}

type kernel struct{}

func (kernel) Clock() Clock             { return SystemClock() }
func (kernel) NewTimer() (Timer, error) { return NewAlarm() }

func (kernel) Listen(address string, devices, offset int, host Host) (*Port, error) {
	return Listen(address, devices, offset, host)
}
