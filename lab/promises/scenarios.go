package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

var (
	replicaNames     = []string{"l1", "l2", "l3", "l4", "l5"}
	coordinatorNames = []string{"c1", "c2", "c3"}
	verifierNames    = slices.Sorted(maps.Keys(verifierPlaces))
)

// A scenario is a size of ledger, and the faults that the cluster suffers.
type scenario struct {
	replicas int
	cores    int // if it needs more than coresEach

	// A script is repeated for a set time, beside floods and random faults of the other nodes.
	script             func(*ledger, context.Context) []step
	sparesCoordinators bool
	// A drill is played once, and makes every fault itself.
	drill func(*drill)

	cuts, setsClocks, smallDisks, archives, upgrades bool // what the drill needs
	// carries has verifiers carry answers whenever they may, and adds relays and patient checks.
	carries bool
	// window, if set, is so small that the replicas pack and trim all the time.
	window string
	// tests is what a run must have had, beyond what every run must.
	tests []string
}

var (
	statementTests          = []string{statedConfirmed("key"), statedConfirmed("data"), statedAgain, slotsAsked}
	serversAndErasuresTests = append([]string{seenRedacted, seenWhole}, statementTests...)
	tailTests               = []string{seenRedacted, asideWithAnother, asideErased}
)

var scenarios = map[string]scenario{
	"three":  {replicas: 3, script: (*ledger).minorityLosses},
	"five":   {replicas: 5, script: (*ledger).restartsBesideTheDead, tests: []string{"periods " + twoDead}},
	"packed": {replicas: 3, script: (*ledger).minorityLosses, window: "256KiB", carries: true},
	"rollback": {
		replicas: 3, script: (*ledger).rollbacks, sparesCoordinators: true,
		tests: []string{"periods " + rolledBack, "periods " + broughtBack, "periods " + oneNewDisk, lostResubmitted},
	},
	"alone":     {replicas: 1, drill: (*drill).oneOfThreeAlone},
	"force":     {replicas: 3, drill: (*drill).returnAfterForce, tests: []string{lostExpired, forked}},
	"catalog":   {replicas: 3, drill: (*drill).catalogAfterForce, cuts: true, tests: catalogTests},
	"damage":    {replicas: 3, drill: (*drill).damageInTwoLogs},
	"deleted":   {replicas: 3, drill: (*drill).deleteARunningFolder},
	"restore":   {replicas: 1, drill: (*drill).returnAfterRestore, cuts: true, tests: []string{lostExpired}},
	"survivor":  {replicas: 3, drill: (*drill).backUpASurvivor},
	"erasure":   {replicas: 3, drill: (*drill).eraseAmidFaults, window: "256KiB"},
	"mixed":     {replicas: 3, cores: 6, drill: (*drill).eraseAndWatchAmidFaults, window: "256KiB", carries: true, cuts: true, archives: true, tests: append([]string{refusedWithoutMajority, purgedFromBucket}, serversAndErasuresTests...)},
	"retention": {replicas: 3, drill: (*drill).expireAmidFaults, window: "256KiB", setsClocks: true},
	"newcomer":  {replicas: 3, drill: (*drill).startAfterRollback, tests: []string{lostResubmitted, lostExpired}},
	"verifiers": {replicas: 3, drill: (*drill).startAfterVerifiersFail, cuts: true, setsClocks: true, tests: []string{mustVoid(cutOff), mustVoid(foundSlow)}},
	"clocks":    {replicas: 3, drill: (*drill).wrongClocks, setsClocks: true, tests: []string{"submissions 410 challenge_expired"}},
	"future":    {replicas: 3, drill: (*drill).startInTheFuture, setsClocks: true},
	"disaster":  {replicas: 3, drill: (*drill).recoverEverything, setsClocks: true, tests: []string{"reads " + readBackup}},
	"disks":     {replicas: 3, drill: (*drill).badDisks, smallDisks: true, tests: []string{"reads " + readBackup}},

	"tail-force":   {replicas: 3, drill: withATail((*drill).forceTheTail), cuts: true, tests: tailTests},
	"tail-restore": {replicas: 3, drill: withATail((*drill).restoreTheTail), cuts: true, tests: tailTests},
	"tail-recover": {replicas: 3, drill: withATail((*drill).recoverTheTail), cuts: true, tests: tailTests},
	"archive":      {replicas: 3, cores: 6, drill: (*drill).archiveAmidFaults, window: "256KiB", cuts: true, archives: true, tests: []string{purgedFromBucket, seenWhole}},
	"rush":         {replicas: 3, cores: 8, drill: (*drill).rushAfterAStall, cuts: true, tests: []string{rushRefused}},
	"statements":   {replicas: 3, drill: (*drill).editAfterAStatement, setsClocks: true, tests: statementTests},
	"links":        {replicas: 5, drill: (*drill).feedOverBadLinks, cuts: true},
	"twin":         {replicas: 3, drill: (*drill).runTwice, cuts: true},
	"revoke":       {replicas: 3, drill: (*drill).revokeUnderWay, cuts: true, tests: []string{heldUp, verifiersDown}},
	"upgrade": {
		replicas: 3, cores: 6, drill: (*drill).rollBothWaysAndFinish, window: "4MiB", archives: true, upgrades: true,
		tests: append([]string{purgedFromBucket, "reads " + readBackup, seamlessChecks, "commands " + oldCheck}, serversAndErasuresTests...),
	},
}

// chosen names the scenarios to play.
func chosen(load workload) []string {
	if load.scenario != "" {
		return strings.Split(load.scenario, ",")
	}
	names := slices.Sorted(maps.Keys(scenarios))
	if load.previous == "" {
		fmt.Println("=== upgrade: skipped, as no --previous program was given")
		return without(names, "upgrade")
	}
	return names
}
