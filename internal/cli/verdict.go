package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
)

// printVerdict names the verifier that a verdict rests on, if it can. That takes the border, and so an API key.
func (a *app) printVerdict(cmd *cobra.Command, service *client.Client, v *api.Verdict) error {
	return a.print(cmd, v, func(w io.Writer) {
		why := v.Why()
		if v.Reason == api.ReasonRestsOnOneVerifier {
			if found, err := fetchCase(cmd.Context(), service, v); err == nil {
				why = found.Why()
			}
		}
		writeVerdict(w, v, why)
	})
}

// writeVerdict writes a verdict for a person. Bounds are rounded outwards, so that they stay true.
func writeVerdict(w io.Writer, v *api.Verdict, why string) {
	fmt.Fprintf(w, "%s in %s", v.Outcome, v.Region)
	if v.Reason != "" {
		fmt.Fprintf(w, " (%s)", v.Reason)
	}
	if v.Redacted != nil {
		fmt.Fprintf(w, "\n%s\n\n", v.Redacted.Sentence())
	} else {
		fmt.Fprintf(w, "\n%s\n\nsubject\t%q\n", why, v.Subject)
	}
	fmt.Fprintf(w, "challenge\t%s\n", v.Challenge)
	if v.Proof == api.ProofData {
		fmt.Fprintf(w, "checked\tthe key, and sampled blocks of %s\n", v.Data)
	} else {
		fmt.Fprint(w, "checked\tthe key only\n")
	}
	fmt.Fprintf(w, "saved\t%s as verdict %d of %s\n", v.SavedAt.Format(time.RFC3339), v.Seq, v.Tenant)
	if v.Within != nil && v.MaxKmOutside != nil {
		fmt.Fprintf(w, "within\t%.0f km of %.4f,%.4f\n", math.Ceil(v.Within.RadiusKm+0.01), v.Within.Centre.Lat, v.Within.Centre.Lon)
		fmt.Fprintf(w, "outside by\tat most %.0f km\n", math.Ceil(*v.MaxKmOutside))
	}
	if v.MinKmInside != nil {
		fmt.Fprintf(w, "inside by\tat least %.0f km\n", math.Floor(*v.MinKmInside))
	}
	if len(v.Addresses) > 0 {
		fmt.Fprintf(w, "seen from\t%s\n", strings.Join(v.Addresses, ", "))
	}
	if rule, waivers := v.RuleAndWaivers(); rule != "" {
		fmt.Fprintf(w, "rule\t%s\nwaived\t%s\n", rule, cmp.Or(waivers, "nothing"))
	}
	writeDecision(w, v)
	writeExtras(w, v)
	if v.Evidence == nil {
		return
	}
	fmt.Fprint(w, "\nVERIFIER\tROUND TRIP\tRADIUS\tCOUNTED\n")
	for _, m := range v.Evidence.Measurements {
		trip, radius, counted := "-", "-", "yes"
		if m.RadiusKm != 0 {
			trip, radius = fmt.Sprintf("%.3f ms", float64(m.RTTMicros)/1000), fmt.Sprintf("%.0f km", math.Ceil(m.RadiusKm))
		}
		if !m.Counted {
			counted = "no: " + string(m.Reason)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", m.Verifier, trip, radius, counted)
	}
}

func writeDecision(w io.Writer, v *api.Verdict) {
	if v.NearKm != nil {
		fmt.Fprintf(w, "decision\t%s, where near is within %g km of the region\n", v.Decision, *v.NearKm)
	}
	if v.Doubt != "" {
		fmt.Fprintf(w, "doubt\t%s\n", v.Doubt)
	}
	for _, doubt := range v.Doubts {
		if doubt != v.Doubt {
			fmt.Fprintf(w, "doubt\t%s\n", doubt)
		}
	}
	if v.TCPGapMs != nil {
		fmt.Fprintf(w, "gap\tthe key answered %g ms later than TCP, where the limit is %d\n", *v.TCPGapMs, v.MaxTCPGapMs)
	}
	if v.PatienceMs != 0 {
		fmt.Fprintf(w, "patience\tup to %d ms\n", v.PatienceMs)
	}
	if v.Network != "" {
		fmt.Fprintf(w, "network\t%s, by the tenant's word\n", v.Network)
	}
	if d := v.Device; d != nil {
		side := "inside"
		if d.KmInside <= 0 {
			side = "outside"
		}
		fmt.Fprintf(w, "device\twithin %g km of %g,%g, which is %g km %s. That position is the tenant's word, and was not measured.\n",
			d.AccuracyKm, d.Position.Lat, d.Position.Lon, math.Abs(d.KmInside), side)
		if d.Excluded {
			fmt.Fprint(w, "device's position\texcluded by two verifiers' discs\n")
		}
		if !d.MeasuredAt.IsZero() {
			fmt.Fprintf(w, "device's age\t%d s\n", d.AgeSeconds)
		}
		for _, flag := range d.Flags {
			fmt.Fprintf(w, "device's flag\t%s\n", flag)
		}
	}
	if v.Reference != "" {
		fmt.Fprintf(w, "reference\t%s, by the tenant's other check\n", v.Reference)
	}
}

func writeExtras(w io.Writer, v *api.Verdict) {
	switch z := v.Zones; {
	case z == nil:
	case z.Status == api.ZonesInside:
		fmt.Fprintf(w, "zones\tinside %q\n", z.Name)
	case z.Status == api.ZonesUnknown:
		fmt.Fprint(w, "zones\tunknown\n")
	default:
		fmt.Fprintf(w, "zones\t%s, by at least %g km\n", z.Status, z.KmClear)
	}
	if t := v.Travel; t != nil {
		fmt.Fprintf(w, "travel\tat least %g km in at most %d s, since %s\n", t.Km, t.Seconds, t.From.Challenge)
	}
	if v.Trigger != "" {
		fmt.Fprintf(w, "trigger\t%s\n", v.Trigger)
	}
	if v.LifeSeconds != nil {
		fmt.Fprintf(w, "fresh for\t%d s from the challenge's issue\n", *v.LifeSeconds)
	}
}
