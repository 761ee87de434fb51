package prover

func ForgetTheNetwork() { network = experience{} }

var CountMeasured = countMeasured
