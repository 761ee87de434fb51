package api

// Status is the cluster as one coordinator sees it.
type Status struct {
	// Coordinator is the one that answered, and Ready says that it takes checks.
	Coordinator string `json:"coordinator"`
	Ready       bool   `json:"ready"`
	// Speed is the signal speed that the judge assumes, in km per ms.
	Speed        float64             `json:"speed"`
	Replicas     []ReplicaStatus     `json:"replicas"`
	Coordinators []CoordinatorStatus `json:"coordinators"`
	Verifiers    []VerifierStatus    `json:"verifiers"`
	// Unsurrounded are the regions that the verifiers in service do not surround. A tenant's own
	// is TENANT/NAME. One that only tenants held to some countries have lost is "NAME for tenants held to COUNTRIES".
	Unsurrounded []string `json:"unsurrounded"`
	// Unanchored are the regions with no verifier in service inside, where only an ask that waives the anchor is served.
	Unanchored []string `json:"unanchored"`
	// RestingOnOne are the regions in which every proof would rest on one verifier, where only an ask that waives
	// survive_liar is served.
	RestingOnOne []string `json:"resting_on_one"`
	// RunningTwice are the nodes of which two copies are running.
	RunningTwice []string `json:"running_twice,omitempty"`
	// Troubles are those of running nodes that do not check in, or cannot act on what they hear,
	// and the leader's if the ledger's time is behind the verifiers'.
	Troubles []NodeTrouble `json:"troubles,omitempty"`
	// ToRedo are the changes that a recovery has lost, and that coordinators have yet to make again.
	ToRedo []string `json:"to_redo,omitempty"`
	// LostBorders and LostEdits are the changes to regions and to watched servers that a recovery has lost, and that only a
	// person can make again. Each says how.
	LostBorders []string `json:"lost_borders,omitempty"`
	LostEdits   []string `json:"lost_edits,omitempty"`
	// Losses are the regions of which less can be confirmed than if every verifier were in service, the worst first.
	Losses  []Drop       `json:"losses"`
	Zones   []ZoneStatus `json:"zones"`
	Upgrade Upgrade      `json:"upgrade,omitzero"`
	// FailureTolerance is absent from the answers of release 0.5.1.
	FailureTolerance *FailureTolerance `json:"failure_tolerance,omitzero"`
}

// Draining names the verifiers that are.
func (s Status) Draining() (names []string) {
	for _, v := range s.Verifiers {
		if v.Draining {
			names = append(names, v.Name)
		}
	}
	return names
}

// FailureTolerance is how many more nodes of each role can fail before checks stop.
type FailureTolerance struct {
	Replicas     int `json:"replicas"`
	Coordinators int `json:"coordinators"`
}

// NodeTrouble is why a running node may not obey a revocation, renew its certificate or date verdicts rightly.
type NodeTrouble struct {
	Node    string `json:"node"`
	Problem string `json:"problem"`
}

// ZoneStatus says whether the cluster, as it is now, would survive the loss of one zone.
type ZoneStatus struct {
	// Name is empty for the replicas and coordinators that name no zone.
	Name       string   `json:"name"`
	Nodes      []string `json:"nodes"`
	SafeToLose bool     `json:"safe_to_lose"`
	// Reasons say why it is not safe.
	Reasons []string `json:"reasons"`
}

// ReplicaStatus is the state of one of the ledger's replicas.
type ReplicaStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Version is its release, if it is up.
	Version string `json:"version,omitzero"`
	Up      bool   `json:"up"`
	Leader  bool   `json:"leader"`
	// Learner says that it is new, and has no vote until it has copied the ledger.
	Learner bool `json:"learner"`
	// Suspended says that it fell silent, and is part of no quorum until it is heard again. A restart does not wait for it.
	Suspended bool `json:"suspended,omitzero"`
	// Outside says that it is a node of the cluster and no member of the ledger, as after a restore.
	Outside bool `json:"outside,omitzero"`
	// Unheard names the working replicas that it does not hear.
	Unheard []string `json:"unheard,omitempty"`
	// Problem says why it does not count towards a majority.
	Problem string `json:"problem,omitzero"`
	// ArchiveProblem says why it cannot reach, write or purge its archive. It saves verdicts all the same.
	ArchiveProblem string `json:"archive_problem,omitzero"`
	// Lag is how many log entries it is behind.
	Lag        uint64 `json:"lag"`
	Verdicts   uint64 `json:"verdicts"`
	DiskBytes  uint64 `json:"disk_bytes"`
	SafeToStop bool   `json:"safe_to_stop"`
}

// CoordinatorStatus is the state of one coordinator.
type CoordinatorStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Version string `json:"version,omitzero"`
	Ready   bool   `json:"ready"`
	// Problem says why it is not ready.
	Problem    string `json:"problem,omitzero"`
	SafeToStop bool   `json:"safe_to_stop"`
}

// VerifierStatus is the state of one verifier.
type VerifierStatus struct {
	Name     string `json:"name"`
	Address  string `json:"address"`
	Metro    string `json:"metro"`
	Position Point  `json:"position"`
	// Version is its release, if it has checked in lately.
	Version string `json:"version,omitzero"`
	// Run changes each time that its process starts.
	Run string `json:"run,omitzero"`
	// Up says that its heartbeats arrive, that it is not stopping and that it has its listed key.
	Up bool `json:"up"`
	// InService says that new challenges may name it.
	InService bool `json:"in_service"`
	// Problems are the routes on which provers cannot use it.
	Problems []RouteProblem `json:"problems,omitempty"`
	// Standing is "probation", "active" or "set_aside", and Note says why it was set aside.
	Standing string `json:"standing"`
	Note     string `json:"note,omitzero"`
	Draining bool   `json:"draining"`
	// Busy is the share of its capacity in use.
	Busy float64 `json:"busy"`
	// Unstamped says that its host gives it no usable packet stamps, so that its round trips come out longer.
	Unstamped bool `json:"unstamped,omitzero"`
}

// InService is what new challenges are picked from.
type InService struct {
	// Speed is the signal speed that the judge assumes, in km per ms.
	Speed     float64   `json:"speed"`
	Verifiers []Listing `json:"verifiers"`
}
