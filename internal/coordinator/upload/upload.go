// Package upload parses a boundary file in a process of its own, so that a file which takes too much ends nothing else.
package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/internal/base/confine"
	"regioncheck/internal/geo/region"
)

// Command is the hidden subcommand of regioncheck that calls Serve.
const Command = "parse-upload"

// Parsed is what came of a file.
type Parsed struct {
	Encoded []byte   `json:"encoded"`
	Notes   []string `json:"notes"`
	// Zones is how many exclusion zones Encoded has, if the options had NameBy.
	Zones int `json:"zones"`
	// Refusal says why there is no region.
	Refusal string `json:"refusal"`
}

// Encode returns the region's stored form.
func (p Parsed) Encode() []byte { return p.Encoded }

func parse(file, border []byte, options region.Options) Parsed {
	if options.NameBy != "" {
		parsed, err := parseZones(file, border, options)
		if err != nil {
			return Parsed{Refusal: err.Error()}
		}
		return parsed
	}
	r, err := region.Parse(file, options)
	if err != nil {
		return Parsed{Refusal: err.Error()}
	}
	return Parsed{Encoded: r.Encode(), Notes: r.Notes()}
}

func parseZones(file, border []byte, options region.Options) (Parsed, error) {
	zones, err := region.ParseZones(file, options)
	if err != nil {
		return Parsed{}, err
	}
	within, err := region.Decode(border)
	if err != nil {
		return Parsed{}, err
	}
	notes, err := zones.CheckPlacement(within)
	return Parsed{Encoded: zones.Encode(), Notes: append(notes, zones.Notes()...), Zones: zones.Len()}, err
}

// Parse runs program on the file, on one core and until ctx ends. Zones need border, the stored form of their region.
// With no program, as when a node shares its process, it parses the file here.
func Parse(ctx context.Context, program string, file, border []byte, options region.Options) (Parsed, error) {
	if program == "" {
		return parse(file, border, options), nil
	}
	return job{options, len(border), limits{maxMemory, maxCPU}}.run(ctx, program, io.MultiReader(bytes.NewReader(border), bytes.NewReader(file)))
}

// The largest files within a region's limits take half of this memory, and a third of this time.
const (
	maxMemory = 2 << 30
	maxCPU    = 20
)

// job is what the child is told.
type job struct {
	region.Options
	// BorderBytes of its input come before the file.
	BorderBytes int    `json:"border_bytes"`
	Limits      limits `json:"limits"`
}

// limits are enforced by the kernel, which ends the child.
type limits struct {
	Bytes      uint64 `json:"bytes"`
	CPUSeconds uint64 `json:"cpu_seconds"`
}

// outOfMemory matches what Go's runtime says when the kernel refuses it. The collector does not check for that when it grows its queue, and crashes.
var outOfMemory = regexp.MustCompile(`out of memory|cannot allocate memory|(?s:^SIGSEGV.*runtime\.\(\*spanQueue\))`)

func (j job) run(ctx context.Context, program string, input io.Reader) (parsed Parsed, err error) {
	argument, err := json.Marshal(j, anyText)
	if err != nil {
		return parsed, err
	}
	child := exec.CommandContext(ctx, program, Command, string(argument))
	child.Stdin, child.Env = input, []string{"GOMAXPROCS=1", "GOMEMLIMIT=1GiB"}
	defer confine.Tie(child)() // Under a CPU quota it is often paused, and would stay so.
	output, err := child.Output()
	const remedy = "simplify it, or save the region alone"
	switch exit, ended := errors.AsType[*exec.ExitError](err); {
	case ended && outOfMemory.Match(exit.Stderr):
		return Parsed{Refusal: fmt.Sprintf("reading the file takes over the limit of %d MiB of memory: %s", j.Limits.Bytes>>20, remedy)}, nil
	case ended && (exit.UserTime()+exit.SystemTime()).Seconds() > 0.9*float64(j.Limits.CPUSeconds): // The kernel counts in ticks.
		return Parsed{Refusal: fmt.Sprintf("reading the file takes over the limit of %d s of CPU time: %s", j.Limits.CPUSeconds, remedy)}, nil
	case err != nil:
		return parsed, fmt.Errorf("run %s %s: %w", program, Command, err)
	}
	err = json.Unmarshal(output, &parsed)
	return parsed, err
}

// anyText lets options and refusals quote bytes that are not UTF-8.
var anyText = jsontext.AllowInvalidUTF8(true)

// Serve is the other end of Parse.
func Serve(argument string, in io.Reader, out io.Writer) error {
	var j job
	if err := json.Unmarshal([]byte(argument), &j); err != nil {
		return err
	}
	if j.Limits != (limits{}) {
		if err := errors.Join(confine.Memory(j.Limits.Bytes), confine.CPU(j.Limits.CPUSeconds)); err != nil {
			return err
		}
	}
	border := make([]byte, j.BorderBytes)
	if _, err := io.ReadFull(in, border); err != nil {
		return err
	}
	file, err := io.ReadAll(in)
	if err != nil {
		return err
	}
	return json.MarshalWrite(out, parse(file, border, j.Options), anyText)
}
