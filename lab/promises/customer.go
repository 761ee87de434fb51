package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	customerTenant = "longtime"
	customerServer = "server-with-an-agent"
	oldCheck       = "a check by the previous release's program gets its verdict"
)

// A customer is a tenant whose programs are never upgraded. It has a tenant of its own, since the record lacks their checks.
// It remembers what it has changed, and expects every coordinator to show that.
type customer struct {
	*drill
	changes int
	// shown and gone have the texts that a command must and must not print, by that command.
	shown, gone map[string][]string
}

// The commands that show a customer's changes.
const (
	listHolds   = "audit holds list"
	listRegions = "region list"
	listServers = "fleet status --site Denver"
)

func (d *drill) newCustomer() *customer {
	c := &customer{drill: d, shown: map[string][]string{}, gone: map[string][]string{}}
	d.run("tenants", "add", customerTenant)
	c.enrol(d.site.described().URLs[0], customerServer)
	d.must(os.WriteFile(d.site.path("agent.token"), d.run("fleet", "tokens", "create", "--tenant", customerTenant), 0o600))
	return c
}

// old gives a command of the previous release.
func (c *customer) old(ctx context.Context, args ...string) ([]byte, error) {
	return c.site.commandWith(ctx, c.load.previous, nil, append(args, "--tenant", customerTenant)...)
}

// at gives a command of the installed release to one coordinator.
func (c *customer) at(url, input, command string) []byte {
	printed, err := c.site.command(c.ctx, []byte(input), append(strings.Fields(command), "--tenant", customerTenant, "--url", url, "--json")...)
	if len(printed) == 0 { // `fleet status` exits with 3 for a server that has no agent.
		c.must(err)
	}
	return printed
}

func (c *customer) runAgent(ctx context.Context) {
	_, err := c.old(ctx, "agent", "--name", customerServer, "--key", c.site.path("agent.key"), "--join-token-file", c.site.path("agent.token"))
	c.observe("the previous release's agent runs until it is stopped", ctx.Err() != nil, err)
}

// awaitAgent waits for another verdict of the agent's.
func (c *customer) awaitAgent() {
	since := time.Now().UTC().Format(time.RFC3339Nano)
	c.must(until(c.ctx, func() error {
		verdicts, err := c.old(c.ctx, "audit", "--subject", customerServer, "--from", since, "--json")
		if err == nil && len(verdicts) == 0 {
			return fmt.Errorf("the previous release's agent has had no verdict since %s", since)
		}
		return err
	}))
}

// runChecks checks this machine again and again, with the previous release's client and prover. Any outcome will do.
func (c *customer) runChecks(ctx context.Context) {
	for sleep(ctx, 250*time.Millisecond) {
		printed, err := c.old(c.ctx, "check", region, "--hint", fmt.Sprint(centre.Lat, ",", centre.Lon), "--json")
		var got verdict
		c.observe(oldCheck, json.Unmarshal(printed, &got) == nil && got.Token != "", err)
	}
}

func (c *customer) enrol(url, name string) {
	c.at(url, fmt.Sprintf("name,country,site,lat,lon,interval\n%s,%s,Denver,39.74,-104.99,5s\n", name, region), "fleet enrol -")
}

// change adds a hold, a region and a server through one coordinator. It edits the last that it added, and removes the ones before.
func (c *customer) change(url string) {
	name := func(n int) string { return fmt.Sprintf("change-%03d", n) }
	c.changes++
	latest, previous, oldest := name(c.changes), name(c.changes-1), name(c.changes-2)
	upload := func(name string, east float64) {
		c.at(url, string(colorado(east)), fmt.Sprintf("region upload %s - --centre 39,-106.5", name))
	}

	c.at(url, "", fmt.Sprintf("audit holds add --subject %s --label %[1]s", latest))
	upload(latest, east)
	c.enrol(url, latest)
	for _, list := range []string{listHolds, listRegions, listServers} {
		c.shown[list] = append(c.shown[list], latest)
	}
	if c.changes > 1 {
		upload(previous, redrawnEast)
		c.at(url, "", fmt.Sprintf("fleet change %s --interval 1m --labels edited", previous))
	}
	if c.changes > 2 {
		c.at(url, "", "audit holds remove "+c.holdOf(url, oldest))
		c.at(url, "", "fleet remove "+oldest)
		c.at(url, "", "audit erase --yes --subject "+oldest)
		for _, list := range []string{listHolds, listServers} {
			c.shown[list], c.gone[list] = without(c.shown[list], oldest), append(c.gone[list], oldest)
		}
	}
}

func (c *customer) holdOf(url, label string) (id string) {
	var list struct{ Holds []struct{ ID, Label string } }
	c.must(json.Unmarshal(c.at(url, "", listHolds), &list))
	for _, hold := range list.Holds {
		if hold.Label == label {
			return hold.ID
		}
	}
	c.must(fmt.Errorf("%s has lost the hold %s", url, label))
	return ""
}

// loseEnrolments is for after the restore of an older backup, which keeps later holds, borders and removals, but no later enrolment.
func (c *customer) loseEnrolments() { c.shown[listServers] = nil }

// expectOneView requires that every coordinator shows every change.
func (c *customer) expectOneView() {
	for _, url := range c.site.described().URLs {
		for list, shown := range c.shown {
			printed := c.at(url, "", list)
			has := func(text string) bool { return bytes.Contains(printed, []byte(text)) }
			right := !slices.ContainsFunc(shown, func(text string) bool { return !has(text) }) && !slices.ContainsFunc(c.gone[list], has)
			c.observe(list+" shows every change at every coordinator", right, fmt.Sprintf("%s should show %v and not %v: %s", url, shown, c.gone[list], printed))
		}
	}
}
